# N837: hold outlived an outage

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A hold moved again after 75 s without an agent, and after a Stop in that time.

**Cause.** Its 60 s were renewed whenever the store could be read.

**Fix.** They are renewed only while a live agent shows the knobs at rest. A Stop that no agent decides also cancels the tune through the store; that part has no test of its own.

**Test.** `tests/api/test_tune_endings.py::test_a_long_outage_of_the_agents_ends_a_resting_hold`

**Cost.** During a tune, the answer to an undecided Stop takes up to 0.3 s longer.
