# N3923: commissioning can miss a lone dip among few counts

**State.** Open.

**Rank.** 3

**Found by.** A model that gave a test of commissioning 20 draws in place of one.

**How it showed.** One of 39 moves cut the indexing rate to 0.4 for 1.5 s, with 200 outcomes a second. In 7 of 300 such moves, no upset was reported. Of the test's 20 draws, one is missed, and one reads 0.1 s short.

**Cause.** If the dip's end is not found as a step, the stay is learnt as a rough one. "No upset" then keeps a chance of 5 to 32%, and an upset is reported only under 5%.

**Tried.** Mixing in the noise from before the move changed little. Reporting under 35% found all seven, but also an upset in 2 of 1,000 moves of a jet that wanders by 10%, and in 6 to 11 of rough ones.
One commissioning in nine, or more, would then give a needless wait. A miss matters only if no other move has shown the upset, so it adds about a fortieth to the risk that a measured wait already counts. Neither was kept.

**Test.** The expected failure of `tests/api/test_commissioning.py::test_an_upset_of_the_indexing_rate_alone_is_found`.
