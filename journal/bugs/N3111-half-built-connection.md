# N3111: a brief lack of descriptors left a dead connection

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** The archive waited 120 s on a connection that nobody served.

**Cause.** A connection that could make only one of its two threads was not closed.

**Fix.** It is closed, and what it had made is undone. A write that fails now also shuts the socket for writing at once. Before, the next queued packet could follow one that was cut short, which the peer reported as corruption.

**Test.** The last two tests of `tests/net/test_bulk.py`. The case `brief_lack_of_descriptors_stalls_the_archive` leaves no backlog.

**Cost.** None.
