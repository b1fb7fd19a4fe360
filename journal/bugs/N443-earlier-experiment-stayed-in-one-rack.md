# N443: an earlier experiment stayed in one rack

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** Rack B was off for the end of an experiment, and back for the next. Every gauge was 0. When rack A's disks were replaced, 192 of 367 acknowledged hits were gone.
- **Cause:** The repair of earlier experiments counted nodes, where that of the running one counts racks.
- **Fix:** Once every batch has two copies, those that lie in one rack count as single and are copied to another, if a node of another rack answers.
- **Test:** `test_copies_that_were_made_in_one_rack_get_another_once_the_experiment_has_ended`, in `tests/members/test_earlier_repair.py`, and the finder's case.
- **Cost:** If the other racks have no room, `single_copy_batches` stays above 0, with an alarm.
