# N813: an outage of the store wasted all but 31 series

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** Of 60 short series in an outage, all from the 32nd on ended in transitions.

**Cause.** The counter's list moved on only with a commit.

**Fix.** It moves on with the series that the agent has come to, once they have their runs.

**Test.** `tests/control/test_waiting_series.py`, `test_many_series_in_an_outage_of_the_store_keep_their_setting`.

**Cost.** None.

**Attempts that failed.** Moving on past series without runs gave some of them a second one.
