# After a jet fades for minutes, `compare` calls the same setting worse (open)

- **Found by** the model that fixed N495, on made-up books.
- **How it showed:** The jet faded to a third over eleven stays of 15 s at one setting. The last was called worse than the first.
- **Cause:** The route straight across the gap allows for drift that wanders, and this drift keeps one direction.
- **What failed:** Two changes were tried on 12 steady fades and rises of 3 minutes, in 6, 12 or 20 stays. These gave 31 false calls in 140 comparisons with the first stay.
  Widening that route's limits by the trend that both epochs show left 30, and the test still failed.
  Widening them by all that happened within the stays in between passed the test, but left 28. Beyond 12 moves there is no route along the moves to measure that by, and most false calls lie there. Neither was kept.
- **Test:** `verdicts/drift::a_jet_that_fades_for_minutes_makes_no_later_stay_worse`, an expected failure.
