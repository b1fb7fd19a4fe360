# 8.4: a test of etcd hung on 3.5

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** `test_a_member_that_outlives...` hung in 3 of about 25 runs on etcd 3.5 under load.

**Cause.** Not confirmed, since no build of 3.5 was to be had. Reading shows one way to hang: a member that applies no
write was found out only if a peer vouched for it. Otherwise its seal timed out for ever while its reads kept up its
quorum, so it was never replaced.

**Fix.** A doubted node proves that its member applies writes whatever its peers say.

**Test.** `tests/control/test_etcd_watch.py`. The hanging test is unchanged.

**Cost.** None.
