# N2821: for 30 s after it has handed over, a ledger does not relieve one that has lost the centre

**State.** Fixed.

**Rank.** 3

**Found by.** `beamloop simulate --first 70011`, among new seeds for release 0.7.0.

**How it showed.** The leading ledger lost its path to the centre, and still led 3 s later. The hits waited for the path to return, and were then indexed. Every other check passed.

**Cause.** Five seconds earlier the standby had handed over, because a cut to an edge node made its counts late. [The rule](../handing-over-for-a-lost-path.md) then keeps
the lease from it for 30 s, since a ledger that is slow would hand it straight back. The rule cannot tell a slow ledger from one whose fault has passed. Release 0.6.0 has the same rule.

**Fix.** Only leading shows whether a ledger is slow, so one that has stood down gets one more try when the leader lacks a path. After a second time in a row it waits for 30 s, as before.
Dropping the rule would let two ledgers swap the lease every second or two. A ledger of 0.7.0 does not say that it has a try left, so it is treated as before.

**Test.** `ledger/lost_centre::a_ledger_that_has_stood_down_gets_one_more_try_when_the_leader_loses_the_centre`, which also checks that the lease then rests.

**Cost.** If the standby is truly slow while the leader lacks the centre, the lease goes there and back twice in 30 s, not once.
