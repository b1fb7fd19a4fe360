# Nothing was trimmed once another program had filled the disk

**Found by.** A model.

**How it showed.** No frame was saved, though the archive held everything twice.

**Cause.** Trimming writes the rows anew before it removes a segment, which takes room.

**Fix.** When there is too little, it removes the segment first, and writes the rows from memory. After a crash in
between, the partner or the archive gives them back.

**Test.** `tests/archive/test_trust.py`.

**Cost.** None.

**What failed, and what is left.** Removing only the segments' parity passed a test with large hits. It freed too little
in the original case.
