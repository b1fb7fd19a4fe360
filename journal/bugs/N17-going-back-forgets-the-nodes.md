# N17: going back to an experiment forgot its nodes

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** Its edge nodes had been retired in a later experiment. `up` ran it on the new ones, published all its frames as lost, and
  overwrote the only record of its nodes.
- **Cause:** `up` wrote the kept cluster file without comparing it.
- **Fix:** `up` refuses while the file lacks an edge or archive node that the experiment last ran with and never retired.
- **Test:** `deploy/experiments::an_earlier_experiment_is_not_started_without_its_nodes`.
- **Cost:** A node can no longer be dropped by deleting its lines. It must be retired.
