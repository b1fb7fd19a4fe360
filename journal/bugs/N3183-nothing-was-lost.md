# N3183: "Nothing was lost" without evidence

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** It was said after a source had been down under beam, and when the API's clock was 40 s off.

**Cause.** `loss_between` compared two machines' clocks, and took frames that nobody had counted for none.

**Fix.** An outage spans frames, and no time: see [counting loss from frames](../loss-from-frames.md). If the gateway
was down, or no process saw the whole outage, and the run did not go on, its loss is marked `uncounted`.

**Test.** `tests/api/test_losses.py`, `test_processes_whose_clocks_differ_tell_of_one_outage_with_all_its_frames` and
`test_what_went_by_without_a_gateway_is_known_only_if_the_run_goes_on`. The cases
`api_clock_that_is_off_says_nothing_was_lost` and `logbook_says_nothing_was_lost_while_the_source_was_down` pass.

**Cost.** A gateway that restarts while the detector rests also gives "not known".
