# N3153: a machine whose receivers restarted split the run

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** 482 shots were 782 captured, in two runs side by side.

**Cause.** A second key from one machine was always taken for another acquisition.

**Fix.** [One arbiter](../jungfrau-arbiter.md) replaces `turns.py`. A machine's second claim fits if its numbers and timestamps go on from the first.

**Test.** `tests/adapters/test_jungfrau_shared_runs.py`, with the fault `receiver`. The case `returning_machine_splits_the_run` passes.

**Cost.** Three round trips to the edge nodes before an acquisition's first frame, and two small calls a second to each.
