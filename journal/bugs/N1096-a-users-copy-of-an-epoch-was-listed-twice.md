# N1096: A user's copy of an epoch was listed twice

**State.** Fixed.

**Found by.** A model that had not written the code, and tested the operator's tools on real processes.

**How it showed.** With `epoch_0000_20270109.cxi` and `.stream` kept as a copy, the data set listed 86 hits for 43.

**Cause.** Any number after the epoch's was taken for that of a part.

**Fix.** A stream is ours only if it names the CXI file of its own name. A copy names the original's. Counting the digits alone would still
have taken a copy called `_001`.

**Test.** `adapters/export_data_sets::the_users_copy_of_an_epoch_is_in_no_data_set` fails without the fix. The finder's case failed on real
processes before the fix, and passes after it.

**Cost.** An export reads the head of each stream.

**Rank.** 2
