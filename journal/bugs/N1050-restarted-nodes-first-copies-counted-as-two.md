# N1050: a restarted node's first copies counted as two

**State.** Fixed.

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

**Third fix.** Such a batch still counted as two if another node was silent, if the store was empty, or if its rows were beyond the first 4 MB. The reason
given was that a silent node may hold the other copy, and a forgotten result may have said `two`. But only coverage is promised never to fall. So the rule is now
the same in every case: a batch that only one node reports, and that is not known to have counted, has one copy. Its rows are saved in portions of 4 MB.
If they cannot be saved while a node is silent or the store is empty, the batch counts as it is, since coverage matters more. Such a save gets
half a second. With the 2 s of the other case, a takeover among edge nodes that could not reach each other missed the 4 s of `ledger/failover`'s test of a lost store.

The expected failure of the second test passes. `test_first_copies_do_not_count_as_two_however_many_they_are_or_little_is_remembered` has the other two cases, and
`test_coverage_does_not_fall_if_the_rows_of_a_batch_that_may_have_counted_cannot_be_saved` guards the exception. These ran in virtual time only.

**Cost.** Such a takeover reads the tables of the batches that have one copy. Saving their rows delays it by about 10 s at most, where that was 4 s. It takes that
long only if the store and every ledger have lost their disks together with an edge node, or if a lone node has kept very many hits. `pixels.two` can fall after it, until repair has ended.

**Fourth fix.** Batches that those 10 s did not reach counted as two until repair had made that true. The limit now applies only where
no forgotten result can have counted them, and there they are left to repair, as those whose rows cannot be saved already were. In doubt the leader goes on
until all rows are saved: that costs time, and no wrong answer. `test_first_copies_that_a_new_leader_has_no_time_for_are_left_to_repair` and the third case of
the test of many portions cover the two ways, in virtual time.

**Fifth fix.** That left the exception: the store was put back, a node is silent or the store is empty, and the rows cannot be saved on two nodes either. Such batches still count whole, but are now `Unproven`:
their hits are said to have one copy until two nodes hold all of those batches. Only the set and one number an epoch are kept, in the committed progress, so later leaders inherit them and no frame is held in memory.
`test_a_first_copy_whose_rows_cannot_be_saved_does_not_count_as_two_beside_a_silent_node` was an expected failure. It now also takes in a further takeover, and the end of repair. It runs in virtual time only.
A batch whose table no node can give within 2 s at the takeover is not among those numbers.

**Rank.** 2
