# A dip that comes back over 6 s got 8% false verdicts

**Found by.** The model that measured the verdicts on a fresh seed.

**How it showed.** 24 of 300 moves were called, all through the shifts. The manual had 2.7%, from another seed.

**Cause.** The filters take out part of such a dip, so its jumps were scored as small ones. The score then stayed near the bar, and the shift was wary only now and then.

**Fix.** Every jump that is scored weighs as much as a halving. The same moves give 2.3%.

**Test.** `verdicts/reversals::a_slow_upset_at_every_move_keeps_the_shift_wary`. It was not run on real processes.

**Cost.** On 38% over 18 s, 18.7% of 504 twofold changes took over 5 s, for 17.7%.
