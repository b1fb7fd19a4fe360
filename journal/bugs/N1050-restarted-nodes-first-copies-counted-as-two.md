# N1050: a restarted node's first copies counted as two

**State.** Open.

**Found by.** A model that tested the core and had not written the code.

**How it showed.** First copies waited on a narrow network. After their node and the SQLite store had restarted, a final result
gave them two copies.

**Cause.** The fix of N1014 asked the nodes which copies they had put off. One that has restarted has forgotten, and a silent one
cannot say.

**Fix.** A new leader accepts a batch on one report only so that no frame drops out of the count. So it now leaves out every batch
whose frames all count already, by rows that went ahead.

**Test.** `tests/ledger/test_rows_ahead.py`, `test_first_copies_do_not_count_as_two_when_their_node_cannot_name_them_to_a_new_leader`.
All three cases were seen failing without the fix. The test of N1014 had never caused a takeover, and now does. The finder's
case then passed once on real processes.

**Cost.** Such a takeover reads the tables of the batches that have one copy, if any row is counted without its pixels. A batch of
the last moment before the restart, whose rows had not gone ahead, cannot be told from one whose other copy is out of reach. It
counts as two until repair has made that true. So does what a node kept while it reached no other (N623). That is what is left:
`test_a_first_copy_whose_rows_had_not_gone_ahead_does_not_count_as_two_after_restarts` is expected to fail.

**Rank.** 2
