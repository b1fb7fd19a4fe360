# N224: the next experiment hid added edge nodes from the archive

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** Two edge nodes were added while the centre was away, and `experiment new` was run on every machine. 1,825 of 2,255 acknowledged frames then reached no archive node, with a backlog of 0 and no alarm.
  If it was the ledger's machine that missed the change, epochs became `final` with every frame missing.
- **Cause:** The hutch's file got the nodes as plain lines, and the centre's did not. Only changes within an experiment were passed on, and nothing compared the files.
- **Fix:** Each node tells the agents which edge and archive nodes its file lists. A node that an edge node's file has, that another file lacks, and that answers, gets an entry in the list of members. Every process learns that as it does an added node.
- **Test:** `tests/members/test_different_files.py`, and both of the finder's cases.
- **Cost:** Each agent asks the archive nodes, ledgers and agents every 3 s too. Until it has, a backlog can read 0. `MembersTold` has a new field.

## A node that was retired before

- **How it showed:** An old file that still listed a retired edge node made its machine wait for that node. On the agents' machine, the experiment did not begin.
- **Cause:** Nothing told a node that was retired before from one that is down.
- **Fix:** The edge nodes keep the lists of earlier experiments. The agents retire a silent node that one of those has as retired, if no edge node's file lists it.
  Silence and the files alone were rejected, since somebody may just have written a new node into some of them.
- **Test:** `test_an_experiment_begins_though_the_agents_file_lists_a_node_that_was_retired_before` and the next. The expected failure of that name had no earlier retirement, and is now a case that must wait.
  On real processes the next experiment began, counted and exported.
- **Cost:** `status` lists that node as retired, and does not call its disk safe.
- **What is left:** The wait remains if the old file is that of an edge node, or the earlier experiment has been deleted on every edge machine. The alarm names the node.
