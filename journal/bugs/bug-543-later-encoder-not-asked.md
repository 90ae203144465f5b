# 543: a track that no catalog names was not requested from a later encoder

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A main encoder that joined under a viewer of its backup never went on air. A later backup was never used. A drain lost the rest of the open group.
- **Cause:** A viewer's request went only to the encoders that were present, and the MoQ library makes no second one while the track lives.
- **Fix:** A new encoder is asked for each track that the mesh lists in its broadcast, from any gateway. Continuous tracks are left to its catalog: by reading, one that is requested before the catalog names it would be copied as sparse, and could not stall its source.
- **Cost:** One refused request for each such track that the encoder lacks.
- **Test:** `gateway::encoder_sessions::requests_a_viewed_track_that_no_catalog_names_from_a_later_encoder`, which fails with the old gateway. `e2e/cases/run.sh 543` holds in four variants.
