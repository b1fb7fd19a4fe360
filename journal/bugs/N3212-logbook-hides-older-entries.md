# N3212: the logbook left things out without a hint

**State.** Fixed.

**Found by.** A model that used the page of 0.7.0 in a browser.

**How it showed.** Beyond 50 entries, older ones vanished. A Stop that came too late was not listed, nor where a stopped
move ended.

**Cause.** The page asks for 50 entries. The logbook left out rejected commands, and gave only a move's targets.

**Fix.** The page says how to see older entries. A Stop that found nothing moving is listed, and the entry of a stop
says where it left the knobs. The API says that for as long as the control store holds the epoch, and the shift report
always.

**Test.** `tests/api/test_logbook.py`, `test_the_page_says_where_the_older_entries_are`, in a browser, and
`test_it_says_where_a_stopped_move_ended_and_lists_a_stop_that_came_after_the_move`.

**Cost.** None.
