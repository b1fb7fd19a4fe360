# N1090: old stop of a page halts a later move

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, and tested it on real processes.

**How it shows.** Stop was pressed on a page whose API was dead. When that came back a minute later, the page halted a colleague's new move.

**Cause.** The page retried a stop for ever, and aimed it at each newer epoch.

**Fix.** From 10 s after the press, the page looks before each try. If a move or a trial is under way that it did not know of at the press, it sends nothing and asks for a new press. A reload keeps the age of the press. Giving up after 10 s, as the Python client does, was rejected: a long move or a hold would outlast a Stop that is pressed while the API restarts.

**Test.** `test_an_old_stop_halts_only_what_was_under_way_at_the_press` in `tests/api/test_dashboard_commands.py`. Seen failing without the fix. The finder's case fails on real processes without the fix, and passes with it.

**Cost and limits.** An old stop takes up to three more requests. A move that began before the press, but after the page had lost its API, needs a new press too.
