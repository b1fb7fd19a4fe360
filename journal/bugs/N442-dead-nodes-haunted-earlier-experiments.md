# N442: dead nodes haunted earlier experiments

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** Two edge nodes died one at a time, and were retired and repaired. Every export of an earlier experiment then ended in an error, since two of its nodes were silent.
- **Cause:** Only a hand-over retired a node from earlier experiments, and a dead node makes none.
- **Fix:** An edge node retires a dead one from an earlier experiment once that is the only node of it that gives no stock, and repair has ended. Each batch of the dead node then had a copy on one that answers.
- **Test:** `test_dead_nodes_leave_an_earlier_experiment_unless_they_may_have_shared_batches`, in `tests/members/test_earlier_repair.py`, and the finder's case.
- **Cost:** That disk is no longer read for the experiment. Two nodes that were dead together stay in it, and its export rightly says that hits may be lacking.
- **A second try:** At first only the node that saw it first wrote that down, so it was forgotten if that node died next. The test showed this once other changes had shifted its timing. Now every node writes down what another has.
