# N2821: for 30 s after it has handed over, a ledger does not relieve one that has lost the centre

**State.** Open.

**Rank.** 3

**Found by.** `beamloop simulate --first 70011`, among new seeds for release 0.7.0.

**How it showed.** The leading ledger lost its path to the centre, and still led 3 s later. The hits waited for the path to return, and were then indexed. Every other check passed.

**Cause.** Five seconds earlier the standby had handed over, because a cut to an edge node made its counts late. [The rule](../handing-over-for-a-lost-path.md) then keeps
the lease from it for 30 s, since a ledger that is slow would hand it straight back. The rule cannot tell a slow ledger from one whose fault has passed. Release 0.6.0 has the same rule.

**Fix.** None. Dropping the rule would let two ledgers swap the lease every second or two, and results would be stale at each swap. The simulation's check stays as it is, so such seeds still fail.

**Test.** None.
