# N1903: a rolled-back rack opens an old store

**State.** Open.

**Found by.** A model that read the fix of N1900. Another ran its script on real processes.

**How it showed.** Three edge nodes lay in two racks. The store and the rack of two were rolled back, and the third node was paused for 8 s. Three commands were forgotten and six epochs replaced.
No frame was under a wrong setting. With four nodes, of which one was paused, nothing was lost.

**Cause.** `can_do_without` counts nodes, not racks.

**Fix.** None was tried, for lack of time. Those who answer cannot tell this from a restart beside a dead node. So waiting for a second rack would cure it,
but would also keep a restarted store sealed until that rack is back or retired.

**Test.** The expected failure `control/rolled_back_machine::one_rack_cannot_vouch_for_the_store_while_the_only_other_is_silent`.

**Cost.** None.

**Rank.** 1
