# N3202: a map painted what was not shot

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** The gap between two blocks of rows had its neighbours' hit rates. A short terminal pooled rows without a word.

**Cause.** A position's bin reached halfway to the next, however far that was.

**Fix.** In a picture, positions that lie over one and a half usual steps apart have an empty bin between them. If the positions do not fit, the bins are equal, and the map says so.

**Test.** `test_what_was_not_shot_is_blank_and_no_map_stands_under_another_choice` in a browser, and `test_a_picture_leaves_what_was_not_shot_to_an_empty_bin`.

**Cost.** A map over two values may have more cells than positions.
