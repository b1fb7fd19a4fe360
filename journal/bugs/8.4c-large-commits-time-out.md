# 8.4c: two tests of large commits failed on a busy machine

**Found by.** Models, in test runs.

**How it showed.** The test of the largest commit, and that of twice etcd's quota, ended with "did not answer within 0.4 s". With 24 busy
loops on four cores, the first failed in 5 of 6 runs.

**Cause.** Of the first, the product. A megabyte takes about 0.14 s on an idle machine, and had the same 0.4 s as the renewal of a lease. That limit
grows after three timeouts, but any quick commit put it back, and an agent makes one before each retry. So by reading, a commit that always
takes longer would never have been confirmed. Scans shared their limit with small reads alike.

Of the second, the test too. It asked that none of 160 commits meets a stall. In 18 loaded runs the median commit took 0.03 to 0.08 s
and the worst 0.2 to 0.75 s, at about the same moment in runs that went side by side. The client must leave a node that stalls, and its
"unknown" is a right answer. etcd was never full.

**Fix.** A request gets 0.4 s more for each 64 KiB, up to 4 s, and a scan gets the most. Each size keeps its own limit. The first test is
unchanged, and passed 8 of 8 under the same load. The second still failed once, at 0.8 s. It is unchanged too: forgiving three timeouts
was [undone in review](../review-of-changed-tests.md).

**Test.** `tests/control/test_store_patience.py`.

**Cost.** A store node that falls silent during a large commit or a scan is left after up to 4 s.

**Tried.** Retrying any failure in both tests was undone, since it let a slow or refused commit pass.
