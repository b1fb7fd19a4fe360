# N2601: stranded rows were saved one by one

**State.** Fixed.

**Found by.** A model, in a surge on 16 machines.

**How it showed.** The edge disks were full, and a node came back with hundreds of batches that had one copy. A minute after the beam, three closed epochs still had frames that were neither included nor missing.

**Cause.** No frame is called missing until the rows of such batches are saved again. The ledger fetched each batch with its pixels, and saved its rows alone: about four a second.
That is inferred from the gauges. When the surge was repeated with the fix, every epoch added up.

**Fix.** It reads only the tables, and saves up to 4 MB of rows at once, with the code that a takeover uses for the same purpose.

**Test.** `ledger/full_disks::many_batches_that_cannot_be_copied_are_counted_without_reading_their_pixels`.

**Rank.** 2
