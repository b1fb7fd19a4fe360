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

## A second check

After 0.6.0, a model that had not written the code called further open bugs limits. Another read each argument again beside its bug's record. The test is
whether two situations that need opposite answers give the product the same input. Each of these now stands once in the manual, beside its promise.

| Bug | The two situations | A doubt that remains |
|---|---|---|
| N663 | A first upset of T seconds, and a lasting change, until T has passed | None. Measuring a knob beforehand makes it rarer, and cannot end it |
| N654 | A knob that was turned within the readback's lag, and one that was not | None |
| N639 | A counter's glitch, and a burst that was lost | The counter's later fall tells them apart. But the watermark has been shown by then, and a boundary never moves |
| N638 | A frame under a made-up number with no rival, and a real one | None |
| N687 | A stopped jet behind a window, and a thin jet of buffer | None, until the jet has first run |
| N1202 | A forgotten series that began at its arming, and one that waited | None. Only times are affected |
| N1841 | A low count of this series, and the first count of the next | None. Believing it gave 90 of 232 stories the next series' count |
| N678 | A still without odd indices, and a still of the halved cell | It holds for one still. The epoch's other stills could decide, but an outcome would then depend on what a worker had seen |
| N685, N686 | Steady peaks of a crystal that stays, and hot pixels or a mottle | It holds for frames alone. A flat field from outside cures the mottle. The pixels are kept either way |
| N700, N703, N706 | A damaged or lost image, and the sound bytes of another | N700 holds only behind ZeroMQ. A gateway that read UDP itself could count each packet |
