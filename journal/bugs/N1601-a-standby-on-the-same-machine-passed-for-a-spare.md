# N1601: a standby gateway on the same machine passed for a spare

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N866, as a lead.

**How it shows.** `status` dropped its warning about the gateway's machine once a standby ran, even on that machine.

**Cause.** It counted gateways, and not their machines.

**Fix.** A gateway's machine is the host of its address.

**Test.** `test_a_standby_gateway_on_the_same_machine_is_no_spare` in `tests/control/test_gateway_mistakes.py`. It was not shown on real processes.

**Cost and limits.** Two addresses of one machine pass for two machines, as with nodes.
