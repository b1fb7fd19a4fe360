# N3196: systemd would stop every node when one process is killed for memory

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** `systemd-analyze` read the unit with `OOMPolicy=stop`. No kill under systemd was tried, before or after.

**Cause.** That is systemd's default.

**Fix.** The unit says `OOMPolicy=continue`.

**Test.** `deploy/facility_files::one_process_that_is_killed_for_memory_does_not_stop_the_service`. The case
`one_killed_process_makes_systemd_stop_every_node` failed before, and passes unchanged.

**Cost.** Sites must write the unit again.
