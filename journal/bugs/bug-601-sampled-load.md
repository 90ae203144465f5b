# Bug 601: a sample of idle tracks hid the whole load

Found by an independent model tester (storms).

**Symptom.** Above 2,048 routes, a relay never left a full link, and lost 46% beside an idle hub.

**Cause.** The balancer sampled tracks at a constant stride and offset.

**Fix.** The sample is stratified by rate, with a pseudo-random offset in each stride. A few busy tracks are therefore all counted, beside any number of idle ones. It costs one comparison for each chunk, and an update in each sweep.

**Test.** `relay_leaves_a_full_link_whichever_of_its_routes_have_the_load`. Its first version, with six busy tracks, passed without the fix, so it now has one. That version was not run without the fix.
