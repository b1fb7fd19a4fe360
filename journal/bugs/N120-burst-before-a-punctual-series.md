# A series that came in one burst passed for punctual if the next followed at once

**Found by.** A model that tested the connectors on real processes, and had not written them.

**How it showed.** 50 images were held up across a move, and the next series began 0.15 s after they came. All 50 lay in a steady epoch of the later setting.

**Cause.** The pace was tested over all series in a window together, and then every one of them was believed. The burst added nothing to the test.

**Fix.** A series is believed only if the window up to its own end kept the pace too. Later series never speak for it.

**Test.** `test_a_short_series_that_was_held_up_never_counts_under_the_next_setting` in `tests/adapters/test_dectris_lateness.py`.

**Cost.** A first series that spans under 50 ms stays in doubt, though longer ones follow it closely.
