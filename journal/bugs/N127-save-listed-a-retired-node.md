# N127: `cluster save` listed a node that had just been retired

**Found by** a model that read the code. It was then shown on real processes.

**How it showed.** On a machine without nodes, `cluster save` straight after `cluster retire edge3` kept edge3 in the file.

**Cause.** `retire` hears of the last stage from an agent, and `save` asks the edge nodes. Agents told those only every 3 s.

**Fix.** An agent tells them as soon as its list changes.

**Test.** `tests/members/test_saving.py::test_a_node_that_has_just_been_retired_is_left_out`.

**Cost.** One more round of messages for each stage of a change.
