# N709: The workers secret reads any archived batch

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** It lies on every batch node, and gives any batch of frames whose id its holder knows. They can also return made-up
outcomes and intensities.

**Cause.** Workers fetch pixels straight from the archive, since brokers could not carry them.

**Fix.** None was built. It needs a new feature: the broker would sign each job's list, and the archive serve only that. Whoever does the
work can always lie about its result.

**Test.** `control/foreign_batches::the_archive_gives_a_worker_only_the_frames_of_its_jobs` is an expected failure.

**Cost.** None.
