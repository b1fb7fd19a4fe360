# N240: earlier experiments were not scrubbed

- **Found by** the developer of N179's fix, a model, by reading.
- **How it showed:** With half of a segment overwritten, the gauge stayed 0 and nothing was copied. The loss of the other disk would have cost those hits.
- **Cause:** The stock of an earlier experiment came from its indexes, and nothing read the files.
- **Fix:** `control/members/earlier_scrub.py` sweeps each folder with the running log's scrub. What cannot be read leaves the stock, so the other holder repairs it. The file is written anew
  only once some node holds all that it has lost, and under the folder's lock, so never beneath an export. A segment that was left open gets its index and parity, or damage to it would pass for a torn end.
- **Test:** `tests/members/test_earlier_scrub.py`. On real processes, an edge and an archive node had each written their file anew after 11 s.
- **Cost:** Another 1% of the time at the edge, and 5% in the archive. An export or `delete` that starts just while a file is written anew is refused, and can be repeated.
- **Failed first:** The taker's session sealed the damaged segment, and so struck the bad batches from its index while their rows could still be read.
