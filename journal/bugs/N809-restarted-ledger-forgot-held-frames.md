# N809: a restarted ledger forgot what a gateway holds

**State.** Fixed.

**Found by.** A model that tested release 0.5.0.

**How it showed.** 583 held frames were missing in a `final` result, 11 s into a gateway's silence.

**Cause.** A watermark's `unsaved_from` stood for ten minutes, and one that was found in the store passed for older.

**Fix.** The ledger's timer is gone.

**Test.** `tests/ledger/test_held_frames.py`. The tester's case passed on real processes, in one run.

**Cost.** An epoch with held frames stays `closed` until a counter answers again.
