# N3542: machines that lacked different ports opened an epoch every 5 s

**State.** Fixed before it was released.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** Each of two machines lacked another of two ports. The gateways steered a mask over every pixel, the nodes refused it, and that repeated.

**Cause.** The fix of [N3154](N3154-gateways-fought-over-dead-rows.md) masks every port that any machine lacks, without a limit.

**Fix.** If that is over half of the ports, the mask stays as it is. One machine never masks more either.

**Test.** `test_machines_that_lack_different_ports_do_not_mask_the_whole_detector`. The case `machines-lack-different-ports` passes.

**Cost.** Frames that lack a port which is not masked enter no verdict.
