# N3152: acquisitions that followed each other quickly shared a run

**State.** Fixed, and N3028 with it.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** 20 acquisitions, 0.6 s apart, became three runs, and most frames got their neighbours' tags.

**Cause.** Any higher first number fitted the latest acquisition, and starts were compared to within a second.

**Fix.** [One arbiter](../jungfrau-arbiter.md) replaces `turns.py`. A claim must fit every claim of a run, by numbers, the order of timestamps, ids and times.

**Test.** `tests/adapters/test_jungfrau_shared_runs.py`. The gap of 0.2 s is back in `test_jungfrau_turns.py`. The case `quick_acquisitions_share_one_run` passes. The case `paused_machine_joins_two_acquisitions` passes.

**Cost.** Three round trips to the edge nodes before an acquisition's first frame, and two small calls a second to each.

**Second fix.** Without ids, a machine that was held up across an acquisition of fewer frames than machines put its frames of the next into that run. Its receivers had sent it the short one's end, though, so it now counts such ends, and passes as many short runs.
`test_an_acquisition_of_fewer_frames_than_machines_takes_no_frame_of_the_next` was an expected failure, and the property test no longer leaves this case out.
