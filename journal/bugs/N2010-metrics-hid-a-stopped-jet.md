# N2010: /metrics hid a stopped jet

**State.** Fixed.

**Found by.** A model that used release 0.6.0 as a beamline scientist would.

**How it showed.** 15 s after the jet had stopped, `beamloop_result_hit_rate` had gone from 0.192 to 0.191, and no series named the trouble. The warning `jet off` stayed after the jet was back.

**Cause.** The gauges were the epoch's means, and those leave out a lone drop-out of the jet. Warnings counted all the epoch's frames.

**Fix.** The three rates are of the last five finished seconds, and a frame with beam but no jet counts as a blank. The means are `beamloop_result_mean_*`. `beamloop_result_warning` names each condition.
An open epoch's warnings about the beam, jet, sample, detector and reduction are of the last four seconds, and then turn into an `earlier` warning in the past tense.
The old gauges changed their meaning, where new ones could have been added, because an alert that somebody has written on the hit rate is meant to fire for a stopped jet.
A closed epoch keeps its conditions, so stored results and exports do not change.

**Test.** `api/metrics_of_now`, and `ledger/insights::a_fault_is_warned_of_while_it_lasts_and_is_then_told_in_the_past_tense`. On real processes the gauge read 0.258, then 0.087 after 4 s without a jet, and 0 after 8 s.
`jet off` was named at the first of those looks, and was gone 6 s after the jet was back.

**What is left.** Resolution has only its mean, since the one-second windows do not hold it.

**Cost.** A scrape decodes two pages of windows. Nothing is added to the path of a frame.

**Rank.** 2
