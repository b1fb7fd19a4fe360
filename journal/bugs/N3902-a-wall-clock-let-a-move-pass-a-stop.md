# N3902: an API machine's clock let a held-up move pass a stop

**State.** Fixed.

**Rank.** 2

**Found by.** A model that read every use of the wall clock. A test with a real store, agent and API then showed it.

**How it showed.** A client's move lay in a paused API process while somebody pressed Stop. With the API's clock a minute ahead of the agent's, the move was made after the stop.

**Cause.** A client that was held up asks how old the last stop is. The API took its own wall clock less the agent's date.

**Fix.** Each API process follows the agent's record, and gives the time since it first heard of that stop, by its monotonic clock (`api/stop_age.py`). That is never too long.

**Test.** The case with a clock that is ahead of `test_what_lay_in_a_paused_api_is_not_done_after_anybody_s_stop`, in `tests/api/test_client_steering.py`. It was seen failing.

**Cost.** One more watch on the store for each API process. If that process has only just started, a move that was held up is rejected also for an older stop, unless a move has been accepted since.
