# N1035: the short tail of an acquisition joins the run before

**State.** Fixed, but for a first fall that an outage hides.

**Rank.** 2

**Found by.** A model that tested the new joiner.

**How it showed.** After an outage across a start, with the numbers set back, the last 0.5 s or less counted in the earlier epoch.

**Cause.** The fix of N1006 needed 0.5 s of frames to rule out a backlog.

**Fix.** At the time limit, the pace is judged by whatever has come. That takes over 0.05 s of frames: judging by two caused N1065.

**What is left.** A shorter tail. One frame has the same header and arrival as a frame of the earlier acquisition that was held up. A few have a pace, but within a network's jitter, and the attempt to use it split sound runs (N1065). The test's case of one frame is expected to fail.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`: the expected failure now passes, also with four frames, and a tail that was held up stays in its run. The tester's script passed on real processes.

**Cost.** None.

**A further fix.** Even one frame now gets its own run if a header shows another acquisition: an end before it or another first number (N1840), or another `fileIndex`. slsReceiver raises that whenever it has written files. On real processes, such a tail of one frame joined the earlier run before, and has its own now.
So what is left needs the end lost too, and no files. On real processes such a frame lay in a transition of the earlier run.

**The redesign.** See [joining by numbers and ids](../jungfrau-joining.md). With an id, or with numbers that run on, even one frame gets its own run. A detector that sets its numbers back without ids is refused from its second acquisition on, outage or not.

**Its limit.** The very first such fall lies within an outage of all ports, the end before it is lost, and both acquisitions begin with one number. The headers are then those of one acquisition that was held up.
Its frames join the earlier run. Their timestamps make them look late, so they should go to a transition. Times of arrival used to tell a tail of over 0.05 s, and no longer do. `test_a_first_fall_without_an_id_is_noticed_though_an_outage_hid_every_sign_of_it` is expected to fail.

**The limit, as checked by another model.** It holds for the headers, and for a tail of a frame or two. It does not hold for a long acquisition, which 0.6.0 told by its pace.
On real processes, with three moves, no frame counted under a wrong setting. But both acquisitions shared a run, results stayed stale until the second ended, and each move's transition grew by the apparent delay of 5 s. That is open, at rank 3.

**The tester's case.** `outage_joins_two_acquisitions` sets the numbers back without an id, so both acquisitions are now refused, and it finds no run. A copy whose mock sends `fileIndex=len(self.truth)` passes on real processes: two runs, and results 0.4 s old.
