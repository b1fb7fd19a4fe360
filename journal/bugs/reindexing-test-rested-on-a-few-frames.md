# A test of reindexing rested on a few frames

- **Found by** CI, after other fixes had shifted the seeded timing.
- **How it showed:** `test_the_live_verdict_does_not_wait_for_earlier_epochs` waited in vain for a ratio of yields.
- **Cause:** It moved on at once, so its reference epoch had 26 frames by luck, and then 10. With 3 hits, the ratio is rightly too wide to be shown.
- **Fix:** The test stays 1 s in that epoch. Its seed, limits and assertions are the same, and the earlier epochs get that much longer to finish, which makes it harder to pass.
- **Cost:** None.
