# N1022: takeover renewed a hold's patience

**State.** Fixed.

**Rank.** 2

**Found by** a model that tested the first fixes.

**How it showed.** A hold moved on after 75 s without an agent, if its API process restarted meanwhile.

**Cause.** A successor's first read of the watermark counted as a sign of the agent's life.

**Fix.** Only a change between two reads does.

**Test.** `tests/api/test_tune_endings.py::test_a_long_outage_of_the_agents_ends_a_resting_hold`

**Cost.** None known.
