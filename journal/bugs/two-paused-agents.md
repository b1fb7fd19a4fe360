# A second paused agent blocked no move

A stop may write a motor record's `VAL`, and an agent that is paused just before that write moves the motor when it wakes. So the agent first commits its name,
and a successor moves no record meanwhile. There was room for one name only. If agent A was noted already and B was then paused in a stop, A woke, took over,
cleared its own name and accepted moves that B could undo. A test in virtual time showed the accepted move.

The head now keeps every such name, and each is cleared by itself. Leaving out the write while another agent is noted would have been shorter, but the stop
would then have left a stored target in the record.
