# N3322: the confirmation for a lost agent confirmed a manual knob that nobody had set

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** A notice told the operator to run `beamloop steer --confirm` once the lost agent's machine was off. A
request for a nozzle was waiting, and got that confirmation. Frames then counted under a nozzle that was not fitted.

**Cause.** One command had two meanings, and the agent's state chose between them.

**Fix.** The notice names what is confirmed: `--confirm agent1=off`. `GET /decisions` lists the lost agents. While there
is one, the command line refuses a bare `--confirm` if a request for a knob waits, or is among the last 32 epochs. It
then gives both full forms.

**What is left.** In Python and over HTTP, `confirm` still has both meanings. The epoch that the command names decides
between them.

**Test.** `tests/api/test_client_steering.py`,
`test_a_bare_confirmation_is_refused_while_it_could_mean_a_knob_or_a_lost_agent`. In the tester's script the command is
refused, and the nozzle stays unconfirmed.

**Cost.** The block cannot be lifted while a request for a knob waits. No motor could be moved then anyway.
