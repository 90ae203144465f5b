# 512: the prefetch repeated frames of a returning source

- **Found by:** an independent model tester (gateway).
- **Symptom:** With frames of 20 B, a viewer got groups 0 to 22 and then 9 to 14 again.
- **Cause:** A fetch reads 32 KB ahead, which reached past the 10 s log of served groups, and the prefetch wrote all of it.
- **Fix:** A source whose groups viewers had in the last 10 s gets no prefetch. Any other prefetch writes only the last 5 s.
- **Cost:** None known.
- **Test:** The case `gateway/returning_source_repeats_prefetch.py`, and `egress::prefetch::tests::omits_the_older_groups_that_a_fetch_has_read_ahead`.
