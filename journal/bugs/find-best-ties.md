# `find_best` kept the first of undecided positions

The first position is counted for only a second, and on the flank it has few crystals. So no later one was surely better, and the jet stayed at 4% of its peak.
Now the better figure leads where no verdict decides. The figure is for each included frame, since a rate from a few frames with a ring may be anything.
A position with a figure of zero cannot win, and a warning names the rivals that were not ruled out. Six scans of six then ended on the peak.

Every `min`, `max`, `sorted`, `argmax` and `most_common` with a key outside the simulator was listed, to find other choices that order decides.
A trial without a winner keeps the old setting and says so. The ranking of the best setting sorts by a figure. The rest pick among nodes or among
equivalent fits.
