# Which known issues are limits

0.4.0 listed 71 known issues in one place: curable bugs, missed speed targets, and things that no system can do. A reader could not tell
which to wait for. Each argument of the last kind was read again beside its test, with one more question: could the product at least say that it does not know?

| Limit | Why it stands | What the product says |
|---|---|---|
| Two disks lost at once | Both copies are gone | Lists the frames |
| Nodes wrongly called powered off | They get no message at all | To keep their disks |
| A stolen centre's secret | The thief proves all that the centre can | Nothing, since nothing differs |
| The last images of a series | The same bytes as an aborted series | **New:** a warning as soon as a series ends short |
| A gateway silent for ten minutes | Waiting for ever would keep every epoch from `final` | **New:** the warning says that a gateway may still hold them |
| A series that neither a frame nor the PV shows | No evidence | No fraction |
| Rare salt | One frame of it looks like an oriented plate. The error is at most 0.5% of the hits | Nothing. A warning would be as often wrong as the screen |
| A ring's end at a shadow | It looks like a spot, and gives far too few for a hit | Nothing |
| Steady spots of one pixel | The same frames as stuck pixels | Warns, and keeps the frames |
| A mottled flat field | One frame of it looks like faint spots | **New:** advice that finds no lattice says that the hits may be blanks |
| A wrong cell, centre or doubled edge (three rows) | One still fits by chance | The advice, from many stills |
| An asymmetry within one crystal's errors | Each crystal's axes are labelled by the fit, so the mean is biased | **New:** a found cell says that its symmetry may be lower |
| Swapped axes of a nearly symmetric cell | Only intensities tell | **New:** the advice says so for such a cell |

Two arguments are weaker than they were stated. A mottle, unlike spots, is the same in every frame and grows with the background, so many frames could
show it, though not against a crystal that stays in the beam. And swapped axes can be resolved once beamloop integrates. Neither changes a yield.

## What the cures cost

The 30 s reference drill, 256 x 256 at 10 kHz, ran in turn on fc53e20 and 000eb6c, three times each, on 32 quiet AMD EPYC cores. All six passed.

| | 0.4.0 | With the cures |
|---|---|---|
| Processor seconds | 319; 311; 311 | 319; 337; 297 |
| Capture to viewer, p99 in ms | 92; 88; 87 | 89; 95; 85 |
