# N682: weak plates beside salt were neither hits nor indexed

**State.** Open.

**Found by.** A model that measured the screening.

**How it showed.** Of 480 plates of 15 spots beside 30 of salt, 84.0% were indexed and 91.7% were hits.

**Cause.** Two peaks in three are strays, and the search fails.

**Fix.** If no lattice is found, and a third of the peaks lie on narrow rings, the indexer searches again without the rings of three or more
peaks, and then without those of five or more. Of 1,500 new plates, 215 fail with one search, 45 with the first form of this fix, and 14
now. All are indexed without the salt. [N1705](N1705-a-second-search-fitted-plates-to-a-wrong-cell.md) came of the first form.

**Attempts.** A fourth search, among the inner half of the peaks, left 10 of the 14. But a doubled edge then indexed 237 of 480 salted
plates in place of 94, so it was dropped. Rings of 0.4% or 0.1% of the radius did no better than 0.2%. Of another 900 plates one fails, and still
does with three further searches, without the rings of four, six and seven peaks. With them a doubled edge indexed 59 of 240 in place of 52.

**Test.** `tests/ledger/test_rechecks.py`: `test_every_weak_plate_with_salt_in_the_same_frame_is_a_hit` failed before.
`test_a_weak_plate_with_full_circles_is_indexed_beside_salt` is expected to fail. It was not run on real processes.

**Cost.** A frame of powder takes about 1.8 times as long as with one search. Three wrong cells that share two edges with the plates index
133 of 1,440 salted ones, against 31 with one search, and 136 of the same plates without salt.

**What is left.** 0.9%, where many of a plate's own spots share a radius.
