# N2602: `beamloop audit` differed from an epoch that had just reopened

**State.** Fixed.

**Rank.** 3

**Found by.** A model, with the audit's plan `slow-disks`.

**How it showed.** Under beam, the command exited with 1: "60 were published as final, and 62 are stored twice". The next result had 62.

**Cause.** It reads the results first and the records later. Two late frames were saved in between.

**Fix.** If a final epoch differs, the command waits up to 5 s for a newer result, and recounts that epoch. Without a newer result the difference stands.

**Test.** `test_a_frame_that_reopens_a_final_epoch_during_the_audit_is_no_difference` in `tests/adapters/test_audit_under_beam.py`, with and without a ledger that follows.
