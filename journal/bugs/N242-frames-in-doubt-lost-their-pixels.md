# N242: without the store, a waiting hit was stored as a blank

- **Found by** the developer of N150's fix, a model, who left it open.
- **How it showed:** A raw frame from before a rise of `min_peaks`, or a new mask, reached a restarted edge node while the store was away. It was acknowledged as a blank, without pixels.
- **Cause:** Only the store was asked for the frame's epoch. A frame whose settings were not known was vetoed like any other.
- **Fix:** If the store has not answered after 0.5 s, the node reads the epoch map from the witness, which lies on the edge nodes themselves. The frame then gets exactly its epoch's reducer.
  If that fails too, it keeps its pixels even as a blank.
- **Test:** `test_frames_from_before_a_restart_keep_their_settings_though_the_store_is_away` and the next two, in `tests/edge/test_settings_of_capture.py`. The first replaces a test
  that accepted the later reducer. On real processes, with store and agent stopped, the late hit got its peaks and its epoch's version. The kept pixels were tried only in virtual time.
- **Cost:** Those blanks take disk and network.

## An edit that no agent has placed

- **How it showed:** `min_peaks` was raised in the file while no agent ran. A hit from before, which was still waiting, was stored as a blank. A first fix kept its pixels, but only in the node's first 10 s.
- **Cause:** Nobody knows which frames were captured before such an edit, and all of them got the edited settings.
- **Fix:** Until the edit is placed, each frame is judged by the edited settings and by those in force, in nodes and lanes alike (`edge/either.py`). It is a hit if it is one by either.
  Such rows have a version of their own, since a choice among rows would bias the verdicts of either epoch. The timer is gone.
- **The same mistake elsewhere:** Lanes never heard where a placed edit begins, so a frame that they were offered late got the edited settings. The nodes' news now says it.
  An agent that returned placed the edit at its predecessor's watermark. It now catches up with the counter first.
- **Test:** `test_a_hit_from_before_an_edit_that_no_agent_has_placed_stays_a_hit` and the five after it, and `test_an_agent_that_returns_places_an_edit_beyond_the_frames_of_its_absence`.
  On real processes, hits that came 25 s after the restart kept their peaks, both raw and through a lane's reducer.
  Three older tests expected a lone edited node to store a hit of its epoch as a blank, and now expect the hit.
- **Cost:** Twice the reducing time until the edit is placed. A lane that starts meanwhile sends raw frames. If the epoch's reducer cannot be built, raw blanks keep their pixels for that long.
  An agent's start after an edit takes up to 0.3 s and the readback's lag longer. `SetupNews` has a new field.
- **Rejected:** Using only the epoch's settings until then. A lowered threshold would lose its hits instead.
- **What is left:** If the detector is also armed again while no agent runs, the agent places the edit before it reads the old series' last count. A frame from the end of that series,
  which is reduced only after that, gets the edited settings. Catching up does not help, since a new series waits for the edit to be placed. The last test shows it, as an expected failure.
- **Tried for that, and undone:** Counting the known series first, while the new one waits. It passed that test. But, by reading, the agent then takes all later series for newer than that reading,
  though they may be as old as its absence. At any takeover that could count frames under the wrong setting, which is worse.
