# N1163: both ledgers stood by after a restart

**State.** Fixed.

**Found by.** A model, with random faults on real processes.

**How it showed.** Twice in one storm of ten, on cores that two clusters shared, no ledger led 25 s after stores and ledgers had restarted.
Results were stale, and no node had an alarm.

**Cause.** A ledger that holds the lease calls itself a standby until it has caught up with what was published. That seed did not fail again. But with a whole
cluster on two cores, four of 22 restarts took as long, and a traced build showed no hang. The processes took 10 to over 25 s to start. The holder then
took 2 to 20 s to read the history and renew the results. Once it handed the lease over after 10 s of that. The first run's logs are lost, so its cause is inferred.

**Fix.** After 2 s the holder raises the alarm `takeover`. Only the recent epochs are renewed, 40 at once. A takeover no longer reads the log or asks the other
ledgers ([one log of results](../one-log-of-results.md)). With turns of 0.15 s the wait fell from 6.6 s to 3.4, and then to 2.5. It does not grow with the shift.
Processes that are starved of processor time still take long to start.

**Rejected, on paper.** Keeping the lease during that work. With leaders that get a turn every 0.15 s, a handover threw away 3.6 s of 6.6 s. But a ledger that is slow
for a cause of its own would then renew a whole shift at its pace, beside a sound standby. No run in virtual time passed the lease on more than once.

**Test.** `ledger/handover::a_ledger_that_is_slow_to_take_over_says_so`, which failed first.
`ledger/handover::slow_ledgers_publish_within_two_seconds_of_the_stores_return` was an expected failure.

**Cost.** None.

**Rank.** 2
