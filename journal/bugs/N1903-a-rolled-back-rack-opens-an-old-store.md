# N1903: a rolled-back rack opens an old store

**State.** Fixed.

**Found by.** A model that read the fix of N1900. Another ran its script on real processes.

**How it showed.** Three edge nodes lay in two racks. The store and the rack of two were rolled back, and the third node was paused for 8 s. Three commands were forgotten and six epochs replaced.
No frame was under a wrong setting. With four nodes, of which one was paused, nothing was lost.

**Cause.** `can_do_without` counts nodes, not racks.

**Fix.** A node whose disk was rolled back has restarted. So if the nodes that answer lie in one failure domain, the store now opens only if one of
them has served an agent since its process began, or if their watermark says that the silent nodes were dead before. For that, a watermark now also
names a silent domain of one node. Always waiting for a second rack would have been simpler, but a restart of the store beside one dead node would then need a person.

`retire --powered-off` already worked on a sealed store, but no test showed it for this case, and nothing told the operator. The alarm now gives the command.

**Test.** `control/rolled_back_machine::one_rack_cannot_vouch_for_the_store_while_the_only_other_is_silent` was an expected failure. `tests/control/test_lone_rack.py` has
the cases in which the store must open, the one in which it must wait, and the retirement. Six cases of the two files failed without the fix, one of them only because its bench could not retire a node.
On real processes, the rolled-back rack waited for the paused node, and every epoch was kept. After that node had died with the whole hutch, results were fresh 9 s after
`retire --powered-off`, on a busy machine.

**Cost.** If the whole hutch loses power, and a rack of one node that was alive until then stays dead, the store waits until that node is started or retired.
A larger rack had that cost already. Each time that such a node falls silent or comes back, the agent saves one or two more entries in the witness.

**Second fix.** A rollback to a moment when the other rack was dead, while that rack is silent again, leaves the same disks and answers as a plain restart.
So the exception for nodes that were dead before is deleted, and one rule is left: a single domain vouches for the store only through a node that has kept running.

A third keeper of watermarks was weighed first. The store's or the agent's machine cannot be one, because it is rolled back with the store: that would have passed the test, which leaves the agent's disk alone, and cured nothing.
The archive hears of a commit only later, and not at all while the link is down.

`a_rack_that_is_rolled_back_to_when_the_other_was_dead_forgets_nothing` was an expected failure, and passes. Two tests demanded the very opening that is unsafe, and now demand the wait and the way out of it.

On real processes, with four edge nodes in two racks and the control machine rolled back with one of them, the old code opened alone and forgot a command and its epochs. The new code waited, and kept them. Results were fresh 0.7 s after the other rack woke.

**Cost of the second fix.** If the store and every node of the only living rack restart together, nothing is counted or steered until the dead rack is started or retired. Before, that was so only if the rack had died with them.

**Rank.** 1
