# N3432: a hung disk stopped a gateway for good

**State.** Fixed.

**Found by.** A model that read the code of 0.7.0.

**How it showed.** It was not seen on real processes. In virtual time, no frame of a later acquisition was saved.

**Cause.** Frames waited without a deadline for the notes of the acquisition, the shared run and the series.

**Fix.** All three are written by `gateway/notes.py`, which waits for 0.3 s, and not at all while a write is overdue.

**Test.** `test_a_hung_disk_costs_no_frame`.

**Cost.** A gateway that dies while its note is overdue may begin a new run.
