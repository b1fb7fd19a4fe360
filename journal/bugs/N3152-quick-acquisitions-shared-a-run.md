# N3152: acquisitions that followed each other quickly shared a run

**State.** Fixed, and N3028 with it. One case without ids remains: see the limits of the arbiter.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** 20 acquisitions, 0.6 s apart, became three runs, and most frames got their neighbours' tags.

**Cause.** Any higher first number fitted the latest acquisition, and starts were compared to within a second.

**Fix.** [One arbiter](../jungfrau-arbiter.md) replaces `turns.py`. A claim must fit every claim of a run, by numbers, the order of timestamps, ids and times.

**Test.** `tests/adapters/test_jungfrau_shared_runs.py`. The gap of 0.2 s is back in `test_jungfrau_turns.py`. The case `quick_acquisitions_share_one_run` passes. The case `paused_machine_joins_two_acquisitions` passes.

**Cost.** Three round trips to the edge nodes before an acquisition's first frame, and two small calls a second to each.
