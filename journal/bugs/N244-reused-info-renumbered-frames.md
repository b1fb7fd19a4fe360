# N244: an `info` array that was used again renumbered waiting frames

- **Found by** a model that tested the connectors, by reading.
- **How it showed:** Three frames that were offered with one array were all saved under the last number. The manual forbade only a change of the pixels.
- **Cause:** The lane kept the sender's array.
- **Fix:** It keeps a copy. The callbacks still get the sender's own array while that is unchanged, since a program may know its block by it.
- **Test:** `test_info_that_is_used_again_changes_no_frame_that_was_offered`, in `tests/edge/test_lane_guards.py`. It was run only in virtual time.
- **Cost:** A copy and a comparison of 28 bytes a frame.
