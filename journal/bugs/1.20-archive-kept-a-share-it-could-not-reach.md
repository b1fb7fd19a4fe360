# An archive node kept a share that it could not reach

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** An edge node filled, half a second after it had given 316 s.

**Cause.** Shares were dealt among the nodes that reached any edge node. The time left counted the batches that the
archive lacked, though each keeps its whole segment.

**Fix.** Archive nodes tell each other which edge nodes they do not reach, and shares are dealt for each edge node. The
time left counts whole segments.

**Test.** `tests/archive/test_trust.py`.

**Cost.** `Holdings` has a new field.
