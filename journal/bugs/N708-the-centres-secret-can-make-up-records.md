# N708: The centre's secret can make up some records

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Its holder can make up outcomes, and add frames to streams from before 0.4 or before a change of secret. `trust-archive`
takes unsigned batches for five minutes.

**Cause.** The centre makes the outcomes, and unsigned streams are endorsed as a whole.

**Fix.** None was kept. Endorsing the digest of every old batch was built, and made the expected failure pass. But it loses acknowledged
frames. In virtual time, a batch was saved, the edge nodes' disks were put back to just before it, and the secret was changed. The edge then
turned that true batch away, while today's code takes it back. To a hutch that has neither the batch nor the old secret, it looks just like
a forged one. [2.28](2.28-centre-adds-frames.md) has an earlier attempt.

**Test.** `control/foreign_batches::the_centre_cannot_add_frames_to_a_stream_that_it_knows` is an expected failure for an unsigned stream.

**Cost.** None.

**Left to try.** Keep the old secret, only to check old signatures. That does not help where it was changed because it had leaked. Outcomes
could only be checked by indexing again.
