# A ledger that ended by itself

## Problem

In one run of the audit a ledger's process ended, and its log was not kept. So we cannot know which fault it was.

## What we tried

| Search | Found |
|---|---|
| The seeded simulation on new seeds. An exception in any node fails its seed | Nothing |
| The same with the ledger's bounds made tiny and a client that asks at random, `python -m benchmarks.ledger.ledger_corners`. Ordinary seeds are too short to read history or rest an epoch | Nothing in about 70 seeds |
| Reading the code for what the simulation does not have: real pipes, long runs, and questions at a bad instant | The three below, each then shown by a test |

| Fault | Fix |
|---|---|
| A summary was asked for between the map's news of an epoch and the next fold. The review did not know the epoch, and raised `KeyError`. A resting epoch that had just been woken had the same gap | The desk folds before it asks the judge |
| The hutch's indexer died, and its pipe closed before its status was known. uvloop raises `RuntimeError` at a write there, where asyncio's own loop, which the tests used, does not. Workers with a plug-in had the same fault | A closed pipe counts as a dead child |
| After a gap in the terms, a ledger asks the others for all published results. Those take 10 MB a shift, and a message's body may have 16 MiB. The ledger that was asked raised `ValueError` | They travel in the payload |

Only the first two can happen in a run as short as the audit's. The second's test also showed that the child which `prepare` started was never used, so the first hit waited for another.
