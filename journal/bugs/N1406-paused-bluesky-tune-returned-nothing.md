# N1406: paused Bluesky tune returned nothing

**State.** Fixed.

**Rank.** 3

**Found by** a model, by reading. A test then showed it.

**How it showed.** A plan that went on after a pause had ended its tune got `{}` as the best setting.

**Cause.** Only a rewind begins the tune again.

**Fix.** The plan fails, with the cause.

**Test.** `tests/api/test_tune_command.py::test_a_plan_that_goes_on_after_its_tune_was_stopped_fails`

**Cost.** None known.
