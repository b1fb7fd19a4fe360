# N2300: a lack of cores can pass for a full network, and the machine then collapses

**State.** Fixed in virtual time. The real case has not been run again.

**Rank.** 3

**Found by.** A model that measured [the redesign of sending](../sending.md).

**How it showed.** With `--set edge.credit.TARGET_S=0.4`, or 0.3 s for records alone, an overloaded `pixel_path` on loopback reported the limit "network" for 39 to 100% of the time.
Machines of 6 cores then acknowledged 21 to 24 hits a second, where they otherwise do 157 to 272. With the default of 0.15 s that limit showed for 7% of one run, and in none of the overloaded ones.

**Cause.** Not traced. By reading: a second copy that is late for lack of a core is judged to be on its way, so the node keeps first copies and puts the second ones off.
A kept record returns its credit, so the lanes take all the cores, second copies get later still, and their own window closes.

The queue of second copies then kept the node deferring by itself, so one mistaken sign was enough.

**Fix.** Once copies have been late for a second with a free path and no sign of the network, new batches are saved twice at once, and the window of the queue may grow.
Holding the reducer back while records wait for credit under that limit too had given 21 hits a second, since few records then wait.

**Test.** `test_a_node_that_lacks_only_processor_time_stops_putting_copies_off` in `tests/storage/test_writer.py`, seen failing without the fix.
