# N177: an export kept another past's files of the same run

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** A backup was put back where no archive knew the lost past, so run 2 was used again. An export into the earlier folder exited with 0.
It lacked 184 new hits, and had 439 of the other past in their place.

**Cause.** The folder's past was told by run numbers alone, and the longer file passed for one that a later map had made. The check also missed every
transition, since it looked for `transitions/epoch_*` and the files are named `transition_*`.

**Fix.** Receipts list the batches behind the files, and no id of a batch is used twice. A folder is refused if the nodes hold batches of one of its runs,
and none of those that were exported. Transitions are looked for by their real names.

**Test.** In `tests/adapters/test_export_whole.py`: `a_folder_does_not_take_a_run_that_a_restored_hutch_has_used_again` and
`a_folder_does_not_take_a_transition_of_another_past_under_the_same_number`.

**Cost.** One more question to each node for each run in the folder.

**Not covered.** A node's answer may include neighbouring batches of a stream. So a sender that saves its own batches, and that ran on from before the
backup until after it was put back, may make the two runs look like one.
