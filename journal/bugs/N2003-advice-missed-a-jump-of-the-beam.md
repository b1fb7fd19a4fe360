# N2003: advice missed a jump of the beam

**State.** Fixed.

**Found by.** A model that used release 0.6.0 as a beamline scientist would.

**How it showed.** The beam jumped by 5.8 pixels within an epoch. For five minutes `advice` said "That needs no correction", with no age, and `status` blamed a second
crystal form. When the advice came, applying it indexed the whole epoch again, and spoiled the seconds before the jump.

**Cause.** Once an epoch had advice from 200 hits, the next analysis came only after 300 s. An offer always named its own epoch.

**Fix.** A cheap check on the newest hits runs every 3 s, and a failed one starts the analysis again with the hits that follow. The summary gives the age of the newest checked hit.
An offer leaves alone an epoch that began without the fault. The ledger's own guess at a second form waits 15 s for the check. [advice.md](../advice.md#noticing-a-jump) has the options.

**Test.** `ledger/advice::a_jump_is_advised_within_seconds_and_its_correction_leaves_its_epoch_alone` and its two neighbours, `advice/analysis::advice_no_longer_holds_once_the_beam_has_jumped`,
and `advice/reach::an_offer_leaves_an_epoch_alone_that_began_without_the_fault`. On real processes, at 48 hits a second on a busy machine, three jumps of 6 pixels got their offers after 1.6, 3.8 and 3.2 s.

**What is left.** The hits between the jump and the correction stay poorly indexed, until part of an epoch can be indexed again. A ledger that has taken over knows of a jump in an
earlier, closed epoch only by its mean indexing rate, so it may offer to correct one that is mostly from after the jump.

**Cost.** 1.9% of a core at idle priority (0.57 s in 30 s). Nothing is added to the path of a frame.

**Rank.** 1
