# N2522: a short pause of one node unbalanced the links for seconds

**State.** Fixed in virtual time.

**Rank.** S

**Found by.** A model that read the counts of a surge on sixteen edge machines.

**How it showed.** Nodes received between 31 and 81 MB/s of second copies, where all should get the same.

**Cause.** By reading: a partner that was silent for 0.08 s was avoided for 3 s, and those machines' hosts often paused them. Another link then carried the copies of two nodes.

**Fix.** Such a partner is used again as soon as it answers a poll. One whose disk is to blame is still avoided for 3 s.

**Test.** `test_a_partner_that_was_only_paused_gets_the_copies_again_within_a_second` in `tests/storage/test_writer.py`.

**Cost.** None.
