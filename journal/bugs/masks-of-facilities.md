# One rule for all masks refused ordinary files, or inverted them

Found by reading the writers' sources, and making files as they do. No real file was at hand.

| Writer | Its mask | Under the one rule |
|---|---|---|
| SwissFEL's jungfrau_utils | True for good pixels | Refused. With over a fifth of the frame in gaps or disabled modules, the good pixels were masked in silence |
| Cheetah | Also marks its peaks, its resolution limits and what it has corrected | Refused, perhaps in mid-replay. Pixels that it only kept out of its peak search were masked |
| European XFEL | 22 bits for faults, and one for wide pixels | Refused |

Each writer is now recognised by a field that it always writes, and has its own bits. Deciding the direction by the share of ones was rejected, since that
is the guess that failed. An unknown writer's mask is refused from a half hidden, no longer from four fifths.

Two more came from the same reading. SwissFEL's unset `conversion_factor` means keV, which was taken for photons if the geometry had no scale. And corrected
frames of several storage cells were refused any calibration, though their pedestals are gone.
