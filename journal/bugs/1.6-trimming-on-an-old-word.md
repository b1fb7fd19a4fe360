# The edge trimmed on the archive's last word, however old

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** 20 s after both archive disks were lost, the edge trimmed the last pixels of 644 hits.

**Cause.** The word had no date. Repair, draining and the ledger's search for losses read the same word.

**Fix.** It counts for 5 s. The archive echoes the edge node's own clock from its last answer, so a question that lay in
a socket is not taken for new. All four readers get nothing once it has lapsed.

**Test.** `tests/archive/test_trust.py`.

**Cost.** Nothing is trimmed while the link is down, so an outage has the space that was free: at least half of the
disk, or all but 64 GiB. Repair copies pixels too meanwhile. `AskHoldings` and `Holdings` have new fields.
