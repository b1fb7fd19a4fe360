# N1155: one shot's mask refused a whole replay

**State.** Fixed.

**Rank.** 3

**Found by.** A model that tested the fix of N707, which had caused it, on real processes.

**How it showed.** A file with a group for each shot was refused, since one shot's mask hid most pixels.

**Cause.** Whether a mask may mark good pixels was judged for each dataset alone.

**Fix.** It is judged over all of them.

**Test.** `test_one_shot_whose_mask_hides_most_pixels_does_not_refuse_the_file` in `tests/adapters/test_shot_groups.py`, which failed before. The tester's script passes.

**Cost.** None.
