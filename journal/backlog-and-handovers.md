# A backlog must not make current results stale, nor load move the lease

## The problem

When the centre came back after 20 minutes, results were stale for 22 to 59% of the time, and 29 epochs turned final in 48 s. The ledgers also took the lease
from each other 81 times in that run ([N646](bugs/N646-overloaded-ledgers-swap-the-lease.md)).

## A backlog

Judging and publishing one short epoch takes 14 to 40 ms. One fold took in all outcomes that had arrived, for however many epochs, without a pause.

| Option | Outcome |
|---|---|
| Let the judge put epochs off | Rejected on paper. Counts would run ahead of verdicts, and results, checkpoints and the scheduler would each have to allow for that |
| Limit what the scheduler sends | Rejected on paper. Late frames and outcomes that are already saved would not be covered |
| **Let the rows wait.** A ledger folds the rows of at most three epochs before the newest eight at once | Rows already wait for pages and for the watermark, so nothing downstream had to change. Beyond 64 MB of waiting rows the limit is lifted, since a full ledger stops reading |

Two epochs were woken for backfill every half second, which capped a backlog at four epochs a second. Now up to ten are, while they are short. At most 100 are awake.

Measured with an earlier form of `benchmarks/ledger/many_epochs.py`, on four cores that another cluster shared, one run: the outcomes of 2,400 epochs were saved within seconds.
All were final after 117 s. Results were fresh 99.1% of that time, and at most 1.16 s old. There is no such run without the change. It has no broker, so it does not show what waking more epochs gains.

**Three epochs a fold were too many for a slow machine.** Folds followed each other without a commit between them, and each commit then worked out six results. In virtual time, with 80 ms to judge
an epoch, results came up to 3.3 s apart. The backlog's folds now get a third of the time, and a commit spends 25 ms on older epochs. The longest gap is then 0.45 s.

## The lease

A ledger that had lost the lease for being late was patient for 30 s, and was then believed again because a standby has less to do. Now its patience
lasts for as long as the leader, whoever that is, is late too, up to ten minutes. That holds both for the standby's rule for taking the lease and for the leader's for giving it up. An earlier attempt that changed only
the leader's had failed.

A first version gave the two rules one memory. Any ledger whose tenure had ended then counted as having stood down, and was not offered the lease by a leader
that had lost the centre. Seeds 22929 and 5000000 of the simulation found that.

With every leader given a turn each 0.15 s, in virtual time, there are at most three handovers in 50 s. There were five.

The price: if two ledgers have both been late, and one recovers while the other leads and stays late by less than 3 s, results stay stale for up to ten minutes.

After a restart of the control store, a slow ledger yielded once for each result that it renewed. It now renews 40 at once. With turns of 0.15 s, the gap in results was
3.4 s, where 6.6 s had been measured before. That still misses 2.6 s ([N1163](bugs/N1163-both-ledgers-stood-by-after-a-restart.md)).

The rule against going backwards has [an entry of its own](one-log-of-results.md).
