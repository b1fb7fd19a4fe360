# N708: The centre's secret can make up some records

**State.** Open, but fixed for a change of secret.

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

**Fix for a change of secret.** The operator keeps the old secret in `earlier.secret`, which admits nobody. Edge nodes check old frames
with it, and endorse no stream that it has marked. Adding to such a stream then takes both the old hutch's secret and the new centre's.
`control/foreign_batches::after_a_change_of_secret_true_frames_come_back_and_made_up_ones_do_not` shows it. It costs one more HMAC for each
earlier secret and old batch that comes back.

**Left.** Streams from before 0.4, and `trust-archive`. Outcomes could only be checked by indexing again.
