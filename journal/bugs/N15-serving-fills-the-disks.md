# N15: `experiment serve` filled the running experiment's disks

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** With one machine served 5 s late, the others copied all its batches again. The running team had 3,035 of 7,665 frames turned
  away.
- **Cause:** A served node ran repair, drain and trimming like any other.
- **Fix:** It runs none of them.
- **Test:** `adapters/export_whole::served_nodes_make_no_copies`.
- **Cost:** None.
