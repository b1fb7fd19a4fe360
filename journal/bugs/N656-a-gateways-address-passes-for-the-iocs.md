# N656: a gateway's address passes for the IOC's

**State.** Beyond fixing.

**Rank.** L

**Found by** a model that gathered the known bugs by reading.

**How it showed.** If `ioc` is a Channel Access gateway's address, or a gateway shares the IOC's machine and no port is given, a held write can move a motor after Stop, and a cut-off motor looks at rest.

**Cause.** The agent trusts the address, and takes the first server there that answers.

**Fix.** One part could be cured. If two ports of that machine answer one search, the agent refuses both, and asks for the IOC's port.

For the rest no fix is possible. Where only a relay answers, it can pass on the very bytes of the IOC, so no test tells the two apart, and nothing recalls a write that it holds. Watching for late targets
failed three times in 0.4.0 (`journal/direct-ioc-connections.md`). A heartbeat would expose cached reads, but needs a record that an IOC need not have, and would not stop the write.

**Test.** `tests/control/test_ioc_addresses.py::test_an_address_without_a_port_is_refused_if_two_servers_there_answer`, on two real servers, seen to fail without the fix. No test can demand that one of two equal servers is refused. No real gateway took part.

**Cost.** Such a site's records are refused until the port is given and the agents restart.
