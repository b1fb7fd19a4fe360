# N427: a long replay never ended

- **Found by** a model that tested on real processes.
- **How it showed:** All of 140,000 frames were saved and counted. `beamloop replay` then waited 240 s and failed, with nothing listed.
- **Cause:** A replay does not keep the rate that it declares, so the agent noted a clock time for each 2 s of drift. At 512 it opened epoch 1, and the replay waits for epoch 0 alone.
- **Fix:** The replay's counter rises in at most 384 steps, ahead of the frames. A clock time is noted only when it rises.
- **Test:** `tests/adapters/test_long_replay.py`. The case passes on real processes, in 134 s. Its slow form, of 14,000 large frames in 21 minutes, was not run again.
- **Cost:** Clock times within a replay are coarser. In one of over 13 hours, frames can be called missing until they are sent.
- **Later:** This fix, its test and its costs were replaced by those of [N541](N541-stall-ended-a-long-replay.md).
