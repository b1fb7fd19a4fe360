# N2722: an added edge node ended at its start, with a misleading message

**State.** Fixed.

**Rank.** 3

**Found by.** A model that ran `python -m audit --plan replacing --store etcd --seed 7320` on four overloaded cores.

**How it showed.** While other nodes were failing, `edge3` was added. It ended twice with "Say which edge to run: --name edge0 or edge1 or edge2". At its third start, some seconds later, it joined. Nothing was lost.

**Cause.** Read from the code, and not reproduced. A node that is in no cluster file asks the running nodes for the members only once. If none that answers knows of it yet, it is taken for a mistyped name.

**Fix.** It asks for up to 30 s, as long as some edge node is silent and no other knows the name. It says at once what it waits for, and in the end names the silent nodes.

**Test.** `test_an_added_node_waits_for_the_silent_nodes_that_know_of_it`, in virtual time. The finder's plan then passed once, though it need not meet this race.

**Cost.** A mistyped name is refused only after 30 s while an edge node is down.
