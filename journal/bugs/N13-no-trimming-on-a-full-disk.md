# Nothing was trimmed once another program had filled the disk

**Found by.** The tester t-core, a model, in this round.

**How it showed.** No frame was saved, though the archive held everything twice.

**Cause.** Trimming writes the rows anew before it removes a segment, which takes room.

**Fix.** When there is too little, it first removes those segments' parity, for which the archive stands in.

**Test.** `tests/archive/test_trust.py`.

**Cost.** None.

**What failed, and what is left.** Segments whose rows and peaks take more than their parity, 1.8%, still need that much
room from the operator.
