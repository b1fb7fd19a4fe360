# N628: a series got a second run

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** A gateway lost its disk while the agent was away. Further images of its series got another run: 6 of 9 frames for a true 6 of 6.

**Cause.** Only the gateway's disk tied a run to its series.

**Fix.** The edge nodes keep one register of runs: see [the design](../runs-without-agents.md#one-register-in-place-of-all-this). It remembers the
newest 64 series, and matches ids by the rule that the agent uses.

**Test.** `tests/adapters/test_dectris_without_agents.py`, `test_a_series_keeps_its_run_though_its_gateway_forgets_it_in_an_outage`.

**Cost.** Each arming waits for two round trips to the edge nodes and one sync. A source that repeats a `series_unique_id` and number, and loses that
`start`, has the two series joined. That was so already while an agent ran.

**Attempts that failed.** Two earlier cures are in the design note.
