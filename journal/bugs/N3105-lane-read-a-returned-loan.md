# N3105: an overloaded lane read a loan that it had returned

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Senders that unmapped their buffers in `on_return` died of SIGSEGV.

**Cause.** A block that aged out, or whose call was given up, returned its loan while a thread was still reducing it.

**Fix.** A loan counts its readers, and returns when it has ended and the last has left (`sending/readers.py`). Packing a raw block counts as reading. Leaving `async with` waits up to 10 s for the threads.

**Test.** `test_a_loan_does_not_return_while_a_thread_reads_it`. In the case `overloaded_lane_reads_a_returned_loan` the senders live.

**Cost.** One more task for each call with loans. `on_return` can come after `on_lost`, and never comes while a thread hangs.

**What is left.** A raw block that is already with its connection can still be read after its loan has returned. Its checksum catches a change, and without TLS only the kernel reads it.
