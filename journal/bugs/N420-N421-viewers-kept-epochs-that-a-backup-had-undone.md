# N420, N421: viewers kept the epochs that a backup had undone

- **Found by** a model that tested the clients on real processes, and had not written them.
- **How they showed:** A backup was put back with no archive, so the numbers of epochs were used again. A Python client that stayed connected had every move rejected,
  and later a step accepted against an epoch that it had never seen (N420). An open page mixed both pasts, and its Use button gave the wrong setting (N421).
- **Cause:** Both took the numbers of one experiment to rise for ever.
- **Fix:** A newer current result with a lower epoch, or another run, shows it. The page loads again, and the client forgets its epochs at the caller's next look.
  A client that does not look may miss that. So before a move it checks that the last steady epoch that it showed still has that run, first frame and setting.
- **Tests:** the last three of `tests/api/test_new_cluster.py`. Both of the original cases ran again on real processes.
- **Cost:** One more request before a move that names no epoch.
- **Later:** This left N531 and N532. The fix of N531 has replaced the client's rule.
