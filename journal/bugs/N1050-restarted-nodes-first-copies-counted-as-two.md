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

**Second fix.** That left first copies whose rows had not gone ahead: those of the last moment before the restart, and what a lone
node kept (N623). If every node answers, the new leader now saves their rows on two nodes, and counts those in their place. It
does not vouch for one that no answering node holds. Batches that are known to have counted are treated as before.
`test_a_first_copy_whose_rows_had_not_gone_ahead_does_not_count_as_two_after_restarts` failed in both cases without it.
On real processes, a lone node kept 200 hits and then restarted with the store on a narrow network. Results gave two copies to 195
hits too many before the fix, and to none after it.

**What failed.** Saving each batch's rows by itself got to only 33 of those hits in time. Vouching for the batches whose rows
could not be saved brought the bug back whenever repair already filled the network.

**Cost.** Such a takeover reads the tables of the batches that have one copy, if any row is counted without its pixels. Saving rows
delays it by at most 4 s. If they cannot be saved, those frames count only after repair, even if a forgotten result had them.

**What is left.** Such a batch counts as two, until repair has made that true, if another node is silent, if the store is empty, or
if its rows are beyond the 4 MB that are read, in at most 2 s. A silent node may hold the other copy of a batch that a forgotten result has shown, and calling that one would
take back a true answer. That test's third case is expected to fail.

**Rank.** 2
