# N2604: the archive called pixels lost after two of its nodes were silent

**State.** Open.

**Rank.** 3

**Found by.** A model, in the record of a surge on 16 edge machines.

**How it showed.** Two archive nodes did not answer for some seconds. The others raised the alarm `lost`, and named them as possible holders. One later raised it with "Put the archive's folders back". It cleared by itself within 13 s.

**Cause.** By reading: `archive/losses.py` keeps what it found while nodes were silent, but words the alarm by who is silent now.

**Fix.** None was tried.

**Test.** None.
