# Integrating stills

## The problem

`enough` called 947 crystals with unrelated intensities complete, since nothing measured an intensity. Integration must
cost a few milliseconds a hit, and agree with DIALS. Figures are from `benchmarks/science/dials_comparison.py`, against DIALS 3.26,
on an AMD EPYC.

## The choices

| Question | Chosen | The other options |
|---|---|---|
| Sum or fit a profile | Sum within an ellipse of 3.3 standard deviations, measured about the *predicted* places of the frame's peaks, so that errors of prediction widen it | A fitted profile was not built. It would lower the noise of faint spots, but an error of position then biases every intensity |
| Background | The mean around the spot, without other spots, and cut only at 5 sigmas | A median lies below the mean at a few photons a pixel |
| Where spots lie | The basis, corrected by 3 terms for the distance from the sphere and 8 for position, fitted to the crystal's peaks | The indexer's basis alone leaves out the shift of the beam that it fitted |
| Neighbours | Spots sorted by row. Shared pixels go to the nearer spot, and spots closer than 3.6 sigmas are left out | A map of the whole frame would be state for each thread |
| The loop over a spot's box | Copied into one row, and summed in whole numbers | Nested loops with branches took 18 to 22 ms for a thaumatin frame (once 40), against 10 to 18 ms, both on busy cores |

## Results

| Frames | Common reflections | CC | Slope | CPU a hit, besides decoding | DIALS |
|---|---|---|---|---|---|
| 8 of thaumatin, 6 megapixels, about 4,000 reflections each | 19,663 | 0.998 | 1.000 | 12.5 ms (busy cores) | 13 s |
| 5 of CuNiR, against the published intensities | 3,548 | 0.993 | 0.967 | 7.5 ms (busy cores) | 2.4 s |
| Simulated, 4 megapixels, 364 reflections | | | | 1.7 to 1.8 ms (quiet), and 4.3 to 5.1 ms of decoding | |

The weakest thaumatin frame alone has CC 0.94 and a slope of 0.88. DIALS gives one reflection there 3,478 photons and we
give it 82; no pixel within 6 of our position holds more than 13. The second frame has 0.980, and over half of its
reflections are left out as overlapped.

On 100 simulated stills, both merged by `science.merging`, CC with the truth over common reflections, in eight shells to 1.94 Å:

| | | | | | | | | |
|---|---|---|---|---|---|---|---|---|
| beamloop | 0.968 | 0.972 | 0.979 | 0.965 | 0.883 | 0.957 | 0.946 | 0.901 |
| DIALS | 0.949 | 0.952 | 0.950 | 0.922 | 0.926 | 0.900 | 0.895 | 0.913 |
| Reflections | 1,050 | 789 | 587 | 303 | 179 | 86 | 46 | 28 |

A first comparison took each program's own reflections, and showed DIALS far ahead in the outer shells (0.91 against 0.62).
It stops at each crystal's limit, so that it had 28 reflections there and we had 800. DIALS takes over 4 s of CPU for a
simulated still, and 1,500 did not finish in 470 s on 32 cores. So 5,000 have not been compared.

## The simulator

Showing the brightest reflections by true intensity would have changed every seeded pattern. So by default the spots lie
exactly where they did (64,889 compared), and only their photons above the detectable follow the structure factor. The
median spot went from 197 photons to 179, and the 99th percentile from 555 to 534. Rendering took 158 and 218 µs a frame
against 161 and 191, on busy cores. `all_reflections` draws proportional intensities, for judging a merge.
