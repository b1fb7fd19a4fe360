# N442: dead nodes haunted earlier experiments

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** Two edge nodes died one at a time, and were retired and repaired. Every export of an earlier experiment then ended in an error, since two of its nodes were silent.
- **Cause:** Only a hand-over retired a node from earlier experiments, and a dead node makes none.
- **Fix:** Open. The files of such an export are whole.
- **Tried, and undone:** Retiring a dead node from an earlier experiment once it was the only node of it that gave no stock, and repair had ended. That cured the finder's case, and caused N510, which is worse.
- **Test:** `test_dead_nodes_leave_an_earlier_experiment_unless_they_may_have_shared_batches`, in `tests/members/test_earlier_repair.py`, has an expected failure.

## N510: that fix hid a sound disk

- **Found by** a model that reviewed it on real processes, and had not written it.
- **How it showed:** A node was off, its partner's disk was replaced, and it was retired as dead. When it came back, the export called 135 of 178 hits lost, though they lay on its disk.
- **Cause:** Repair gives a replaced disk a new folder, which then passes for one that has all its batches.
- **Fix:** The rule is gone. A mark on new folders was rejected, since an old copy of a folder would pass just as well.
- **Test:** `test_a_dead_node_stays_in_an_earlier_experiment_if_its_partners_disk_was_replaced`, and the finder's case.
