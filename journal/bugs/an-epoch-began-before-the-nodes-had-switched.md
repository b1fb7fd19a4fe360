# An epoch began before the nodes had switched

The agent told the edge nodes of a committed change once, waited 1 s, and opened the steady epoch whoever had answered. Nodes that were slow
or cut off just then went on with the old threshold, and so did their partners, so hits were stored as blanks. The same held for two partners that had missed the load.

A change now needs all nodes but those of one rack, both for the load and for the switch. `../settings-in-force.md` has the options.
`tests/edge/test_missed_changes.py` failed in nine cases before.
