# N250: an epoch was dated by an old count

- **Found by** a model that tested on real processes, and saw a transition's `began_unix_s` about 4 s off. Another found the cause.
- **How it showed:** After the agent had been paused for 4 s, the next transition was dated 4.2 s late. Frames kept their epochs.
- **Cause:** A new epoch took the last count for the present one. Its first frames were counted already, so no later reading corrected them.
- **Fix:** It takes the times of the epoch before, if those differ by over 2 s.
- **Test:** `test_an_epoch_that_begins_on_an_old_count_has_the_clock_time_of_its_first_frame` in `tests/control/test_dating.py`. On real processes the error is now 0.04 s.
- **Cost:** None.
