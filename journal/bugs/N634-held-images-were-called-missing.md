# N634: held images were called missing after ten minutes

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** A gateway was silent for over ten minutes. The images that it held were called missing, and added when it woke.

**Cause.** Timers in the ledger and in the book of series took silence for absence.

**Fix.** Both are deleted. An alarm names the lanes of a silent gateway. What it held is given up when its port is found closed, or another gateway
starts with its lanes.

**Test.** `tests/adapters/test_dectris_held_images.py`, `test_held_images_are_not_missing_after_a_silence_of_over_ten_minutes`.

**Cost.** While a gateway that is gone has not been replaced, epochs that lack frames do not become final.
