# N3051: gateways that could not reach each other made two runs

**State.** Fixed, while some edge node hears both.

**Found by.** A model that reviewed an earlier release.

**How it showed.** Each shot was captured twice, and missing once.

**Cause.** The gateways asked only each other.

**Fix.** [One arbiter](../jungfrau-arbiter.md) replaces `turns.py`.

**Test.** `tests/adapters/test_jungfrau_shared_runs.py`, with the fault `cut`. It has not been tried on real processes.

**Cost.** Three round trips to the edge nodes before an acquisition's first frame, and two small calls a second to each.
