# N629: a forgotten series was never counted

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** 543 acknowledged frames were in no epoch, because they were saved after the next series had been counted.

**Cause.** The map took no run that it had passed.

**Fix.** The agent keeps searching the runs that the map has passed, and the starts of forgotten ones. What turns up gets a transition out of turn.
The ledger remembers the batches that it passed, and reads them again.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_forgotten_series_gets_an_epoch_though_it_is_saved_after_the_next_was_counted`, and
`tests/adapters/test_dectris_without_agents.py`, `test_a_forgotten_series_is_counted_though_it_is_saved_after_the_next`.

**Cost.** It needs stored format 2, so an experiment begun by 0.5.0 gets such epochs only after `cluster raise-format`. The newest epoch is split.
While the map has gaps, each edge node gets up to ten small questions a second.
