# N460: `serve` founded an experiment

- **Found by** a model that tested the operator's tools, by reading. The developer, also a model, showed it on a real process.
- **How it showed:** On a wiped hutch whose nodes all name one `machine`, the store node that `serve` wakes drew a new identity and stamped two folders. The archive's belonged to another.
- **Cause:** A node that was woken only for reading founded an experiment like any other.
- **Fix:** It no longer does.
- **Test:** `test_a_node_that_is_only_woken_for_reading_founds_no_experiment`, in `tests/control/test_lost_hutch.py`.
- **Cost:** None.
