# N866: safe to restart the only gateway

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** `status` called a restart safe, and that of the gateway's machine cost over 1,200 frames.

**Cause.** `lacking_spares` did not look at gateways.

**Fix.** It adds an exception when there is exactly one.

**Test.** `test_the_only_gateway_is_named_as_lacking_a_spare` in `tests/control/test_gateway_mistakes.py`. The finder's case passes on real
processes.

**Cost and limits.** The sentence does not name the machine, since the cluster file gives a gateway none. Two gateways on one machine, and
the only broker or worker, get no warning.
