# N3186: the logbook forgot turns by hand after 500 epochs

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** The entry vanished from the route, the page and `beamloop log`.

**Cause.** It came only from the results in the control store.

**Fix.** Older epochs are read from the epoch map, once for each API process.

**Test.** `tests/api/test_logbook.py`, `test_a_turn_by_hand_is_found_in_the_map_after_its_result_has_left_the_store`.
The case `logbook_forgets_turns_by_hand_of_old_epochs` passes.

**Cost.** A process's first answer reads the whole map, in one request for each 100 epochs. That was not timed on a long
experiment.
