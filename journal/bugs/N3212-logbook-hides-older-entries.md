# N3212: the page's logbook ends without a hint

**State.** Partly fixed.

**Found by.** A model that used the page of 0.7.0 in a browser.

**How it showed.** Beyond 50 entries, older ones vanished. A Stop that came too late is not listed, nor where a stopped
move ended.

**Cause.** The page asks for 50 entries. The logbook leaves out rejected commands, and gives only a move's targets.

**Fix.** The page says how to see older entries. The two faults about Stop were not worked on, and have no test yet.

**Test.** `tests/api/test_logbook.py`, `test_the_page_says_where_the_older_entries_are`, in a browser.

**Cost.** None.
