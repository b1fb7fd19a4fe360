# N693: The merge does not keep up with 6000 hits a second

**State.** Fixed. The real merge process keeps up; its workers and archive were tried at that rate only in virtual time.

**Found by.** A model that measured the centre.

**How it showed.** In `python -m benchmarks.centre.centre_merge`, only 54% were merged, a result was 86,400 s old, the ledger changed
leader, and it had not ended after 280 s.

**Cause.** The age was that of the very first result, at 0.1 s, when no earlier reading of the counter dates the frames. It is rightly
called unknown, and the benchmark counted it. The run is only long: on a machine at twice its load it ended by itself after 313 s. The
ledger's longest step was then 51 ms, and it kept its lease. The benchmark holds processes up by their real time, so a stalled host can
change the leader; that was not seen again.

**Fix.** The benchmark leaves out the results before the first known age. What is left is speed: one broker merges a data set, and on that
loaded machine it merged 11%.

The merge has since been rebuilt, and keeps up there, 6 to 8 s behind. See [merging-by-digests.md](../merging-by-digests.md).

**Test.** None but the benchmark. The shortfall is real processor time. A test in virtual time would have to assume that cost, and so
would show only its own assumption.

**Cost.** None.

**Rank.** S
