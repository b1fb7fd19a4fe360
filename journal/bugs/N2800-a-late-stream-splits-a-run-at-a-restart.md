# N2800: a late stream splits a JUNGFRAU's run when the gateway restarts

**State.** Open.

**Rank.** 3

**Found by.** A model, when `test_killing_any_process_mixes_no_shots_and_counts_none_twice` failed on two cores that unrelated work saturated.

**How it showed.** After the whole gateway was killed, the one acquisition went on as a second run. The first run held frames up to 2,022, and the second from 3,214. None of the 2,270 stored frames mixed two shots, and none was in both runs.
The second run numbers its frames from the start of the acquisition. So it should list the first run's frames as missing, and the two runs together then count those as captured twice.

**Likely cause.** A restarted gateway carries on a run only if its first frame puts the start of the acquisition within 1 s of the start that it noted (`_resumes` in `adapters/sls/acquisitions.py`).
It takes both from times of arrival. Here the sender and the ports were starved, so either frame could have been seconds late. This was read from the code, and not traced.

**Why it was left.** The rule keeps apart two acquisitions whose numbers were set back while the gateway was down. Joining those would be the worse mistake.
