# Every setting competes for the best

## The problem

Beyond 64 settings only a shortlist competed, and after 16 beaten candidates the search followed their victors. With twenty rich settings that sharper ones beat, it
never reached the best. It also made the same comparisons again every second: 160 for each new setting in a shift of 400.

## The options

| Rule | Why not |
|---|---|
| A holder whom each new setting challenges | One comparison for each setting. But comparisons across drift are not transitive, so `beamloop compare` could show the holder to be beaten |
| Only neighbours can beat a setting | A far, poor setting can then win, if the good ones beat each other |
| **Compare every pair that could be won, and remember the outcome** | Chosen |

These were reasoned about, and only the last was built. A test compares it with trying every pair.

## Why the work stays small

No limit is ever narrower than `least_deviations` of the error, by construction. The error across a gap holds the drift, which after ten minutes is at least 12%. So a far rival needs a
lead that is seldom there, and is passed over with a few multiplications. The outcome of a comparison is kept until either epoch, one on the route between them, or a standing call changes.
A new setting then takes under ten comparisons, at the 400th as at the 100th.

Two things still grow. Each call reads a few numbers of every epoch. And a new leader is compared with each far setting that is clearly sharper and has about its yield, until one of them wins.
