# N2722: an added edge node ended at its start, with a misleading message

**State.** Open.

**Rank.** 3

**Found by.** A model that ran `python -m audit --plan replacing --store etcd --seed 7320` on four overloaded cores.

**How it showed.** While other nodes were failing, `edge3` was added. It ended twice with "Say which edge to run: --name edge0 or edge1 or edge2". At its third start, some seconds later, it joined. Nothing was lost.

**Cause.** Read from the code, and not reproduced. A node that is in no cluster file asks the running nodes for the members only once. If none that answers knows of it yet, it is taken for a mistyped name.

**Fix.** None. Start the node again.

**Test.** That plan.
