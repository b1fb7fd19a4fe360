# N693: the merge does not keep up with 6000 hits a second

**State.** Open.

**Found by.** A model that measured the centre.

**How it showed.** Only 54% were merged, the ledger changed leader, and `python -m benchmarks.centre.centre_merge` had not ended after 280
s.

**Cause.** One broker merges a data set. The change of leader and the long run have not been traced.

**Fix.** None. A further run, on four busy cores, was stopped after 270 s without a result.

**Test.** None but the benchmark.

**Cost.** None.
