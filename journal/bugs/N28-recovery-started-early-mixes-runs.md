# N28: A recovery from the archive that starts early mixes two runs (open)

- **Found by** the tester t-operator, a model.
- **How it showed:** Run 1 has 50% hits and is archived. Every hutch disk is lost, and the archive nodes are paused. The identity is copied as the
  manual says, the edge nodes start, and the others 15 s later. A series of 2% hits begins, and the archive nodes go on. On real processes, the new
  run 1 took 58 hits and showed 634, with an alarm about another past.
- **Cause:** The empty store opens on the empty witness under the old identity, and hands out run 1 again.
- **Fix:** None yet. It has rank 1.
- **Test:** None yet.
- **Cost:** None.
- **Attempts that failed:** It was taken for a case of 2.9, whose fix raises the alarm but leaves the wrong count.
