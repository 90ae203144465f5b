# 569: a denial within one group repeated that group's start

- **Found by:** an independent model tester (gateway fixes), in a case of bug 565.
- **Symptom:** After a denial of 0.3 s at the relay and the encoder's gateway, the viewer's next subscription had the open video group's first frame again: in 4 of 6 runs with a move, 1 of 2 without, and 2 of 3 without one on d939784.
- **Cause:** A track resumes at its newest group, which was open before the denial. The viewer's gateway recorded the served groups of a lost or superseded track, but not of a denied one.
- **Fix:** It records them at a denial too, whether its own or a relay's.
- **Cost:** After such a denial, viewers wait for the next group, for up to 10 s, as when a source returns.
- **Test:** `gateway::lifts::viewer_does_not_get_the_group_in_which_a_denial_began_again`, which fails with the old gateway, and `e2e/cases/run.sh 569`.
