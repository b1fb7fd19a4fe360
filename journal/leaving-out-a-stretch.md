# Leaving out a stretch

A clogged nozzle or a minute of ice stayed in the merge, the prediction and the export for good.

| Where the record could lie | Judgement |
|---|---|
| A key that the API writes | Not built: the witness would not hold it, so a rebuilt store would bring the frames back unannounced |
| A field of the epoch | Not built: a closed epoch is never written again |
| A record in the epoch map, which the agent writes on a command | Chosen. It has the witness, the log of who sent it and safe retries, and every follower reads it at the same instant as the epochs |

The command moves nothing, so it names no current epoch, takes no place in the order of moves, and ends no trial.
Taking back is one-way, so a follower cannot step back with an old store.

The agent widens a stretch to whole slices of 50 ms. The ledger's counts by slice are then exact without reading a page.

A change makes the prediction read its sample again, and the merge integrate that epoch again. Both could drop single
frames instead, but would then show figures of the former frames meanwhile. The cost has not been measured.
