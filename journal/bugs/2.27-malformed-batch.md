# 2.27: one malformed batch ended all counting

**Found by.** A model that reviewed the design, and showed it on real processes.

**How it showed.** A peak at NaN ended every ledger, and a ragged batch stopped all counting.

**Cause.** Checksums were taken for soundness.

**Fix.** `storage/soundness.py` checks each batch that the archive gives back, and a lane's peaks are checked as they
are unpacked. An entry of the witness or a pledge that cannot be read is passed over.

**Test.** `tests/control/test_foreign_batches.py`.

**Cost.** A log that already holds such a batch is not mended. No release is known to write one.
