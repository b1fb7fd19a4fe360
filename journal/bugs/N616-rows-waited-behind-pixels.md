# N616: rows waited behind pixels

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** The audit's `slow-disks` counted frames up to 5.5 s late.

**Cause.** Lanes held rows to a seventh of the bottleneck. What remains is worst in a surge's first seconds, probably behind the
records that are already under way.

**Fix.** In part. The rationing is deleted. On SQLite and shared cores `narrow-network` then passed, and `slow-disks` still
failed, with waits of about 2.5 s against 2. In virtual time a surge of 20 times the network is counted within 2.4 s at first, and
1.3 s later.

**Test.** `tests/edge/test_narrow_network.py`, `test_a_surge_costs_frames_and_delays_neither_commands_nor_what_comes_after`.
`test_every_frame_of_a_deep_surge_is_counted_within_two_seconds` is expected to fail.

**Cost.** Pixels get what rows leave: with hits of 10 KB at 20 times the network, 71% of it, where they had over 90%.
