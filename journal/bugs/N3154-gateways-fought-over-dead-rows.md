# N3154: two gateways steered `dead_rows` against each other

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** A new epoch opened every few seconds while one machine lacked a port.

**Cause.** Each gateway knew only its own ports.

**Fix.** Each tells the boards of its dead ports, and all want those masked that any lacks. A machine that is silent for 10 s no longer counts.

**Test.** `test_all_machines_know_a_port_that_one_of_them_lacks`. The case `machines_fight_over_dead_rows` passes.

**Cost.** The mask comes up to 0.5 s later. A module that one machine lacks is masked in all machines' frames, as before.
