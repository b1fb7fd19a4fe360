# Viewers get the ledger's spare time

## The problem

The ledger answers viewers, trials and the centre's merges on the thread that counts and publishes. Each API process let eight questions through at once, and nothing limited their time.
With ordinary viewers that is harmless. In a long run with 24 streams and six dashboards, py-spy put 6% of the active ledger's samples in questions, and 45% in the statistics of its verdicts.
But a script that compares many epochs keeps the thread busy without a pause, and every step of a commit then waits behind its questions.

A question also folds the newest rows first. If that fold raised an error, the question was refused, and the ledger went on counting from a state that was half changed.

## Options

| Option | Judgement |
|---|---|
| A further process that follows the logs, and answers | Not built. It is one more ledger: 300 MB, 0.2 to 0.4 of a core, and 4 GB of disk after five shifts. It would lack the calls that stand, and the hits that are on their way, so its comparisons could contradict the published ones |
| Let the standby answer | Not built. It lacks the same, and one machine has no standby |
| Threads | Not built. A question reads entries that a fold changes, so it would hold a lock that counting waits for |
| **Time each step of such work, and make it pause for twice as long** | Built |

## The design

`ledger/features.py` has everything that a ledger does besides counting, judging, scheduling and publishing. It runs through `ledger/queries/spare_time.py`, which drives a coroutine
from one `await` to the next, and times each step. Viewers, trials and the centre each have a third of the thread, so that a flood of one kind holds up neither the results nor the other kinds.
A question that has waited for 2.5 s is refused unread. A fold that fails now makes every later fold fail, so the ledger ends and starts again from its checkpoint.

The heavy parts were outside already: advice runs in a child, the live view's arrays in a thread, and predictions and merges at the centre.

A step cannot be interrupted. So the longest delay is one step of each kind, and a new feature must still await every few milliseconds. The gauges `work_for_viewers_seconds_total`,
`work_for_trials_seconds_total` and `work_for_centre_seconds_total` show the time.
