# N3162: one exception of a source while `up` started ended every node

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** The generator raised on its first call, and `up` stopped the machine's nodes.

**Cause.** Any exit while some node was awaited counted as a wrong set-up. Beside a dead disk that wait never ends, so a crash
hours later would have done the same.

**Fix.** Only a node that has never been ready, and has never lasted 30 s, can end the start. A gateway never does.

**Test.** `deploy/supervisor::a_gateway_or_a_node_that_has_run_ends_only_itself_while_another_is_awaited`. The case
`early_exception_of_a_source_ends_up` failed before, and passes unchanged.

**Cost.** With wrong arguments for the gateway, `up` keeps running, and prints the gateway's error at each try.
