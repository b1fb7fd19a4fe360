# N445: a retired node that held a later experiment was called safe

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** Two edge nodes were retired in one experiment, and added again in the next. After going back to the first, `status` and `retire` called them safe to switch off. Wiping them lost 149 of 150 hits of the second.
- **Cause:** Whether a disk must be kept was settled once, at its retirement.
- **Fix:** The agents ask the tier which other experiments a retired node still belongs to, and note those in its entry. `retire` checks that before it answers. Adding and retiring the node hands them over.
- **Test:** `test_a_node_that_was_retired_here_is_not_called_safe_while_it_holds_another_experiment`, in `tests/members/test_earlier_experiments.py`, and the finder's case.
- **Cost:** While a node is retired and called safe, each agent asks its tier every 3 s. `status` can still call it safe in the first seconds after a start.
- **Later (N513):** A model that reviewed this found that a silent node was missed if it had had another port in that experiment. Its name alone now counts. `test_a_silent_retired_node_is_not_called_safe_though_it_had_another_port_in_that_experiment` and that finder's case show it.
