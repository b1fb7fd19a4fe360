# N28: A recovery from the archive that starts early mixes two runs

- **Found by** a model.
- **How it showed:** Run 1 has 50% hits and is archived. Every hutch disk is lost, and the archive nodes are paused. The identity is copied as the
  manual says, the edge nodes start, and the others 15 s later. A series of 2% hits begins, and the archive nodes go on. On real processes, the new
  run 1 took 58 hits and showed 634, with an alarm about another past.
- **Cause:** The empty store opens on the empty witness under the old identity, and hands out run 1 again. Nothing told that from a new experiment.
  The same happened if only the folder of an agent, a ledger or an API had kept the identity, and with an old store among empty edge nodes.
- **Fix:** Whoever draws an identity first leaves `IDENTITY.founded` in the first edge node's folder. Without that file, an empty store on an empty
  witness stays sealed, with an alarm, until the archive has answered. An old store on an empty witness leaves out run numbers, as a backup does.
  The wait for the archive's witness also goes on while only some archive nodes answer. So the manual's recipe needs no gauge and no order of starts.
- **Test:** `tests/control/test_lost_hutch.py`.
- **Cost:** A recovery takes no data while the link is down, unless a new experiment is begun. Nor does an experiment whose first edge node is wiped
  between the drawing of its identity and its first agent. A copy of the folders from that same gap passes for a new experiment if it is put back with the link down.
- **Attempts that failed:** It was taken for a case of 2.9, whose fix raises the alarm but leaves the wrong count. Leaving out run numbers, as there, was
  considered and dropped: no time of a last change is known, and the whole experiment would be set apart for good.
