# Lost hits gave a false "Worse"

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** Moves without effect were called worse, 8 of 8 when hits went missing singly at 120 Hz, and 10 of 10
when blocks of 4 went missing for holding a hit.

**Cause.** A gap at either end of a slice counted as a blind loss, and at 120 Hz a slice has six frames. Slices were
weighted by the frames that they had left, so an emptied one counted for nothing, and any slice with a loss was set
aside as still arriving. A gap of over three frames was always blind, and so was any loss of over twice the hit rate.

**Fix.** Each frame of a short gap may be a hit, wherever it lies, and each irregular gap of up to 64 frames may hide
one. The loss counts by the frames that a slice should have had. A slice waits only if its loss is beyond chance. The
rule on twice the hit rate is gone, since a loss can be mostly blanks and still take most hits. Dark lanes are known by
their numbers in blocks too.

**Test.** `tests/verdicts/test_loss.py`. Two tests of `test_calls.py` demanded a call when a tenth of the frames went
missing at random with no lane to blame. Their data are the same as those of a loss that picks hits. The first now names
the dark lanes, and the second plays both stories and demands the cause.

**Cost.** A change of the hit rate is not called if a random loss on all lanes grows at the move by as many gaps as the
hits that it lacks.
