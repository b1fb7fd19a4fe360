# N613: overloaded lanes save less than at their best

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** Offered 750 large hits a second, two machines of 14 cores saved 152 and 183 each, against 237 with lanes that wait.

**Cause.** Unproved: fresh memory for the records that a lane holds, and second reductions.

**Fix.** None was tried.

**Test.** None. It shows only in real processor time: `python -m benchmarks.storage.pixel_path --lanes-per-edge 4 --hits-per-s 750`.

**Cost.** None.
