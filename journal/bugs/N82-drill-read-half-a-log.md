# The drill took a read that broke off for missing copies

**Found by.** One model saw the checks fail, and another found why.

**How it showed.** On a network of 40 Mbit/s, a drill over several machines said that 1,086 acknowledged frames had one
copy, and that the final counts differed from a recount. Read from the disks, all 14,317 had two copies at the edge,
also by the drill's own rule.

**Cause.** The drill reads each log over the network. After 2 s of silence it gave up on that node, and judged by the
part that it had.

**Fix.** It takes the read up again, and gives up only after five tries in a row that bring nothing.

**Test.** `tests/sim/test_reading_back.py`.

**Cost.** A node that dies while it is read delays the record by some seconds.

**The recount.** It failed for another reason, on every run of `narrow_network.py` and on 0.3.0 too. The drill was wrong
and the pipeline right: the last results were taken while lanes still saved their backlog, and the logs were read after
that. At the end of the drain the instrument dismisses such lanes, and the results are taken 3 s after the last
acknowledgement. A drill whose lanes have finished ends when it did. `tests/sim/test_dismissing_lanes.py` shows it.
