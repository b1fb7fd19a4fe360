# Installing a build one machine at a time

## The problem

A fix needed every node stopped. From the code: an unknown message closed its connection as corrupt, an agent rewrote its
head without fields that it did not know and ended on an unknown field of a stored command, any unknown key under `map/`
was read as an epoch, and a stopped node's batches were all copied at once.

## The choices

Only the chosen designs were built. The others were set aside by argument.

| Chosen | Set aside, and why |
|---|---|
| Unknown messages are passed over, or refused in a call. The wire version stays fixed | A version negotiated for each connection: every sender would have to branch on it |
| One stored format, in the list of members, which already only grows and reaches every folder | A check in the handshake: raising the format would cut off older senders, and lose frames |
| Unknown fields are put back as an entry is rewritten | Keeping them inside a replaced value too: a field of one command would pass to the next |
| The operator states the pause, and each peer keeps it in memory, by its own clock | A pause at every orderly stop, which delays repair after a stop for good. A stored one needs wall clocks |

## Measured

`python -m audit --store etcd --upgrade --rate-hz 400`: 19 nodes as three machines on four AMD EPYC cores, which ran
other tests too. Nine restarts in each run, each machine down for at least 2 s. No block was given up in either.

| For each restart | First whole run | Second |
|---|---|---|
| Longest time without a fresh result | 0.21 to 4.90 s | 0.09 to 1.53 s, median 0.35 s |
| Slowest acknowledgement | 0.27 to 5.14 s | 0.10 to 1.96 s |
| From the start until `status` said safe | 6.3 to 12.8 s | 3.7 to 6.5 s |
| Batches with one copy, and those repaired while it was down | up to 14,447, and 29 | up to 12,655, and 30 |
| Breaches | The two below | None |

The few that are repaired should be those saved since the node's last report. In the first run, a lease passed on 0.05 to
0.12 s after it was given up. The gains of the single changes were not timed apart.

With SQLite, in two runs of nine restarts on a busy machine, no block was given up. Results were stale for 4.2 to 5.0 s when the store's machine restarted.

## What went wrong

- With the machine's store stopping at the same moment, the agent never managed to give up its lease. So the store stops last.
- A new build compiles its kernels again, which kept its ledger away for about 110 s under load. The manual has that done first.
- With a new field in results, one version had two contents, since an older API leaves the field out. The field was first taken out of
  the audit, which hid the fault. Now the API passes it on, and a ledger keeps a result's bytes, which it used to write again without the field.
  Such a field has no default, since a later API could not tell an earlier ledger's result from its own.
- Seeds 0, 3 and 4 found that a tenure's first change dropped the unknown fields. The audit had missed it, as the next change put them back.
- In the first whole run, the audit exported with the first build after raising the format, and was rightly refused.
  And one agent did not end by itself within the 3 s after SIGTERM. Python 3.11 loses a cancellation in two ways, and both were
  reproduced in virtual time: `wait_for` when its answer comes at that moment, and a task group when one of its tasks fails.
