# A jet that drifted out of the beam was not seen

At a true yield of 0.05%, 1 s was booked as lost, and 1,000 more frames were promised in 26 s in place of 5,000. There were three causes.
The ring's usual height was an average of 64 frames, which followed it down. Any ten hits, however far apart, proved that the sample now came
without a ring. And the forecast used the stay's mean.

**The ring.** After 1,000 frames without a hit, the usual height goes back to the greatest, and the ten hits are counted anew. The same drift then
books 29 s. A level that never falls was rejected without a trial: it would flag a jet's flank for good, and a move there would get no verdict.
A gap that scales with the hit rate was rejected as needing more state. The cost is that a position with under 30% of the ring and under about one hit in
500 counts as without jet, and that each reducer needs its own 1,000 frames, which is long at 10 Hz. The flag is written into new rows only, so no stored count changes.
The 1,000 frames have since given way to the rule in thin-jet-called-off.md.

**The forecast.** `ledger/latest_rate.py` takes the longest span of 10 to 300 s with which all shorter ones agree, for the hits and for the indexing rate.
A span that grows until it holds enough hits would reach back into the good times just when the jet has gone. A tag's share now comes from the newest
2,000 indexed frames. The only other forecast, that of the disks, already used a recent trend.

**After a move of the detector,** the last prediction stood with the pace of the old distance. Its outlook is now `unknown` until it rests on ten
crystals from the new place. On the real page: "14.6 h more", then "Cannot tell yet" for 6 s, then "19 s more".
