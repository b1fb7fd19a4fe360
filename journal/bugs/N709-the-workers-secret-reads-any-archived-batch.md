# N709: The workers secret reads any archived batch

**State.** Fixed for reading.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** It lies on every batch node, and gave any batch of frames whose id its holder knew.

**Cause.** Workers fetch pixels straight from the archive, since brokers could not carry them.

**Fix.** A broker adds a ticket to each job: an HMAC of its batch and rows, with the centre's secret. From stored format 4 on, the archive
serves nothing without one.

**Test.** `control/foreign_batches::the_archive_gives_a_worker_only_the_frames_of_its_jobs`.

**Cost.** One HMAC for each batch of a job, at the broker and the archive. Brokers and workers of 0.7.0 merge nothing in that format.

**Left.** Whoever has the secret can offer to work, is then given frames, and can lie about the result. No secret can prevent that.
