# N2300: a lack of cores can pass for a full network, and the machine then collapses

**State.** Open. It has not been seen to last with the default constants.

**Rank.** 3

**Found by.** A model that measured [the redesign of sending](../sending.md).

**How it showed.** With `--set edge.credit.TARGET_S=0.4`, or 0.3 s for records alone, an overloaded `pixel_path` on loopback reported the limit "network" for 39 to 100% of the time.
Machines of 6 cores then acknowledged 21 to 24 hits a second, where they otherwise do 157 to 272. With the default of 0.15 s that limit showed for 7% of one run, and in none of the overloaded ones.

**Cause.** Not traced. By reading: a second copy that is late for lack of a core is judged to be on its way, so the node keeps first copies and puts the second ones off.
A kept record returns its credit, so the lanes take all the cores, second copies get later still, and their own window closes.

**Fix.** None. Holding the reducer back while records wait for credit under that limit too gave 21 hits a second, since few records then wait.

**Test.** None.
