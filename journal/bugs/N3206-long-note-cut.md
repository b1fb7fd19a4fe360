# N3206: the page cut a long note in silence

**State.** Fixed.

**Found by.** A model that used the page of 0.7.0 in a browser.

**How it showed.** A pasted note of 2,000 characters was "saved", with half of it gone.

**Cause.** The field had `maxlength`, as had the reason of a move.

**Fix.** Both keep the text, and refuse it in words.

**Test.** `tests/api/test_logbook.py`, `test_the_page_refuses_a_pasted_text_that_is_too_long_and_cuts_none`, in a
browser.

**Cost.** None.
