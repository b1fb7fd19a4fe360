# N2271: a restarted gateway masked the ports of a receiver that had restarted earlier

**State.** Fixed before it was released.

**Rank.** 2

**Found by.** A model that tested the new joiner.

**How it showed.** Two receivers had the file indices 3 and 0, and were joined by their numbers. The gateway was killed within an acquisition. Afterwards half of each frame was masked until the acquisition ended. It also got a second run, so its first 99 frames were captured twice.

**Cause.** Only the running gateway knew that these receivers give no ids.

**Fix.** The gateway's note on disk says when an acquisition was joined from ports with different ids. The next gateway joins them too, unless their numbers have fallen meanwhile.

**Test.** `test_a_restarted_gateway_still_joins_a_receiver_that_has_lost_its_file_index` and the test after it, in `tests/adapters/test_jungfrau_acquisitions.py`. `test_jungfrau_stream.py` has one with the note on disk.

**What is left.** A gateway without such a note masks those ports in its first acquisition, with a warning that names the cure. They could be of different acquisitions whose numbers were set back.

**Cost.** A comparison of the ports' ids for each frame: 2.3 µs with 16 ports, where the headers take about 130.
