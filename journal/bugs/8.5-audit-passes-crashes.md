# 8.5: the independent audit let crashes and skipped faults pass

- **Found by** a model that read CI's results and the git history.
- **How it showed:** A node that ended by itself was restarted and only printed, and even excused a long transition. A planned fault on a node that
  was off was skipped in silence. Six hits in seven were never compared.
- **Cause:** The restart was logged as a fault, like those that were meant.
- **Fix:** `no_node_ends_by_itself` is a check, such an end excuses nothing, a skipped fault is a breach of the plan, and every hit's pixels and peaks
  are compared. Still not checked there, as its README says: EPICS, DECTRIS, calibrations and the secrets' rights.
- **Test:** `python -m audit.planted` plants a crash in a clean record.
- **Cost:** Reading the disks back takes longer.
