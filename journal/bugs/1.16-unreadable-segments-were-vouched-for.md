# Unreadable and shortened segments were vouched for

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** A segment that was set aside came back within 0.5 s. One that was cut short in a summarised volume
was reported after a start.

**Cause.** Both the retry and the start read only what describes the file.

**Fix.** A retry reads every batch, 16 segments a round. A start reads a byte of each segment that it loads, and
compares each summary with the sizes of its files.

**Test.** `tests/storage/test_two_copies.py`.

**Cost.** A start lists the folder of every volume.
