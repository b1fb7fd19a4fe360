# "Worse" stood beside a doubled yield

On real processes indexed frames fell from 59 to 38 a second, and the yield shown rose from 0.098 to 0.206. Verdicts counted recurring drop-outs, and figures did not.
The best setting and `find_best` each had a correction of their own; tables, the PV, exports and scripts had none. That of `find_best` also charged a position for a beam trip.

`Evidence.interval` now applies the factor once, to hit rate and yield, and both corrections are gone. The timeline's points are per frame with beam, so a lone drop-out shows there as a dip.
A second figure beside the old one was rejected, since every script would have gone on reading the wrong one.

Three more faults lay in the factor itself.

- A move answered only for its first minute. A jet that clogged from the 62nd second stayed "Better" and the best setting. It now answers for the whole stay.
  The earlier side keeps its last minute, or a jet that began to sputter by itself would be blamed on the next move. A late clog is one long spell, so it withdraws a call sooner than it makes one.
- Flagged frames that had a jet were taken off the lost time, but not added to the running time: a true share of 40% read 67%.
- Crystals recovered from salt were taken for hits among the flagged frames, and could hide a fast sputter altogether.

The verdict benchmark held intervals against the rate while the jet runs, and so covered 2.9% on a jet that is off half the time. Its truth now counts the true recurring drop-outs so far.
