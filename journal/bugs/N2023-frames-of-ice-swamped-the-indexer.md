# N2023: frames of ice swamped the indexer and the ledger

**State.** Fixed for ice, and for salt on few rings. Salt on many thin rings still takes the indexer about ten times as long as a hit.

**Found by.** A model that loaded release 0.6.0.

**How it showed.** With ice on 80% of the frames at 1,250 Hz, one slot had not indexed the true hits by the end of a drill. The screen took 0.15 ms a frame on every ledger's event loop.

**Cause.** Both searches for a lattice ran to their ends, and backfill took screened frames together with the hits of their slice.

**Fix.** See [cheap-failures.md](../cheap-failures.md).

**Test.** `science/indexer::a_frame_of_ice_is_not_searched_but_a_weak_crystal_beside_ice_is_found`, `science/laue::no_trial_that_fits_is_ruled_out` and
`ledger/scheduler::backfill_takes_every_hit_before_most_screened_frames_and_then_those_too`.

**Cost.** A crystal beside plain ice is searched for once more, among its own few peaks. Two of about 4,200 made-up crystals, nearly all of them hard ones, are no longer found. The real peak lists give the same bytes.

**Rank.** S
