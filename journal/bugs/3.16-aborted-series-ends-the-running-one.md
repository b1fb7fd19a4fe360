# Late news of an aborted series ended the running one

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Results were stale for the rest of a long series.

**Cause.** A series that was first heard of was always the newest.

**Fix.** One with a lower number, from a receiver that lags, is set aside. If it has images, it gets its run once the running series has ended.

At first, only a receiver that had not yet found its socket empty was taken to lag. That failed on the case: a socket seems empty for a moment after a pause.

**Test.** `tests/adapters/test_dectris_series.py`.

**Cost.** Such images wait in the gateway's memory until then.
