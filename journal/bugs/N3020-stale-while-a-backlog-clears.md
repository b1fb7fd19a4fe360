# N3020: results are stale while the centre clears a backlog

**State.** Fixed on cores that are not overloaded. The run of an hour was not repeated.

**Found by.** A model that [ran five shifts](../five-shifts-measured.md).

**How it showed.** Results were stale for 3 to 29% of the time, and for up to 95% in a run of an hour.

**Cause.** The ledger weighed each epoch of the backlog on the loop that publishes, in its folds and again for its commits.

**Fix.** [A second process](../judging-in-a-second-process.md) weighs them. Older epochs get a quarter of its time while the current one is due, and the backlog's rows wait while eight epochs wait to be retired.

**Test.** `tests/ledger/test_old_epochs.py::test_results_stay_fresh_while_a_slow_ledger_takes_in_a_backlog`, and `tests/ledger/test_judging_process.py`.
These are single runs of `python -m benchmarks.centre.centre_return --away-s 300`:

| | Fresh | Oldest result | Cleared in |
|---|---|---|---|
| Before, on four cores | 95.9% | 1.34 s | 31 s |
| After, on four cores | 100% | 0.40 s | 40 s |
| After, on three cores of a machine with a load of over 100 | **66.7%** | 2.97 s | 46 s |

The second run ended before it had checked its counts: the benchmark had let a ledger count under the real epochs that it then replaces. That is mended, and the third run's counts were right.

**Cost.** A backlog clears about a quarter more slowly.
