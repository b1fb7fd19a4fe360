# N129: A backup from before the first agent gave out run 1 again

**Found by** a model that read the code; N28 had named it as a cost. It was then shown on real processes.

**How it showed.** The store and edge nodes ran, their folders were copied, and the agent began run 1. The copy was put back with the archive away, and the
next series got run 1 too. The archive's frames of the first would have been counted in the second.

**Cause.** Such a copy has `IDENTITY.founded` and no witness, exactly as a new experiment does.

**Fix.** The first edge node notes its first two starts in that file. Only during its first is the experiment known to be new. After a second, with the archive
away, run numbers are left out for the time since the first, as for any backup. The same case now gives run 265.

**Test.** `tests/control/test_lost_hutch.py::test_a_backup_from_before_the_first_agent_uses_no_run_again`. `test_a_new_experiment_starts_with_the_link_down`
expected run 1 after a false start. Those folders are the same as this backup's, so it now expects a later run.

**Cost.** That false start does not begin with run 1. `Kept` has a new field.

**A copy from before the first edge node.** On a hutch of one machine any node may draw the identity, and such a copy held just what the folders do at every first start.
But at a first start, the process that drew is still running. It now writes the time into `IDENTITY.drawn` and holds a lock on it, which no copy has. If the first edge node finds
no lock, the drawing counts as the first start. On real processes the case gives run 367. `test_a_backup_from_before_the_first_edge_node_uses_no_run_again` now takes its folders from the real drawing.
The cost is one small file, and that an experiment whose drawing node has ended before any edge node started does not begin with run 1. A copy without that file counts as started once before, at an unknown time.
`test_an_earlier_releases_backup_from_before_the_first_edge_node_uses_no_run_again` shows that, in virtual time only.

## Leads of the same reading that did not repeat

- A backup, and a lost hutch, came back whole with any one of three archive nodes killed or paused: 12 cases in virtual time.
- 30 random layouts in which only some edge nodes had racks: 28 drains ended with the copies apart, and two were refused for leaving one rack.
- Of 200,000 made-up frames of ice with 14 peaks, none was screened differently with the longer cell edges (N63).
- The manual already says that the hits of another past are exported as unplaced.
