# N570, N571: the fix of N531 gave an old result as fresh, and forgot the newest epoch

- **Found by** a model that reviewed that fix, on real processes.
- **How it showed:** While the store stalled after a move, `follow` and `wait_for_verdict` gave a result of 2 s as fresh (N570).
  After a script had read 16 older epochs, its next move was rejected as outdated (N571).
- **Cause:** The result was aged before the client asked whether its move had been undone. The client kept only the 16 epochs that it had noted last.
- **Fix:** The result is aged again after those questions, and every epoch that could be the highest again is kept.
  A first try kept only the highest beside the 16, which after a restore was an undone one (N574).
- **Test:** The last two of `tests/api/test_new_cluster.py`, and the two original cases.
- **Cost:** While the store stalls, such a call can still take 2 s, whatever its `timeout_s`.
