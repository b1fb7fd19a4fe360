# N682: weak plates beside salt were neither hits nor indexed

**State.** Open.

**Found by.** A model that measured the screening.

**How it showed.** Of 480 plates of 15 spots beside 30 of salt, 84.0% were indexed and 91.7% were hits.

**Cause.** Two peaks in three are strays, and the search fails.

**Fix.** If no lattice is found, and half of the peaks lie on narrow rings, the indexer searches again without those. Now 97.3% are indexed
and 98.3% are hits. Without salt, 99.8% are indexed.

**Test.** `tests/ledger/test_rechecks.py`, `test_plates_with_salt_in_the_same_frame_are_hits`.
`test_every_weak_plate_with_salt_in_the_same_frame_is_a_hit` is expected to fail.

**Cost.** Every hit without a lattice has its radii sorted, and a frame of powder gets a second search among the few peaks that are left.

**What is left.** 1.7%. About five spots of salt lie alone or in pairs and stay, and some of a plate's own lie on circles and go. Rings of
0.4% of the radius gave 96.7% hits, and 0.1% did no better than 0.2%.
