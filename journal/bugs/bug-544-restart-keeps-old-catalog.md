# 544: a restarted encoder played under its old catalog

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** With a viewer of only the catalog, an encoder restarted with the same `--hop` and a lower catalog group. 15 s later a new viewer got the old catalog and the new video.
- **Cause:** A session that stays below the known groups counted as another run only at a frame over 1 s after its first. A catalog may have none.
- **Fix:** The sweep applies that limit too, which covers sparse tracks. An earlier catalog group with unknown or other content counts at once.
- **Cost:** A catalog update that crosses an encoder's move can cause a retraction, if the previous update is over 10 s old.
- **Test:** `gateway::encoder_sessions::retracts_a_broadcast_whose_encoder_restarts_with_an_earlier_catalog_group`, which fails with the old gateway, `egress::overlap::tests::does_not_continue_a_track_whose_only_group_is_an_earlier_one`, and `e2e/cases/run.sh 544`.
