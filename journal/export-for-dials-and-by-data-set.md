# An export for DIALS, and by data set

`dials.import` read nothing that we wrote. Thirteen minutes of beam gave 65 epochs with a geometry each, and the manual's
`indexamajig` line merged light with dark.

## Where the pixels lie

| Option | Judgement |
|---|---|
| A master over the CXI file as it was | Wrong: DIALS reads no mask for a single frame, so it would count the zeros of saturated pixels |
| A second writer, with pixels in the `.nxs` | Not built. Twice the disk for a group that uses both programs, and every rule that keeps an export whole knows only CXI files |
| Flag values in the CXI file, and masters as virtual datasets | Chosen. CrystFEL goes by the mask, a master for one tag costs no pixels, and a plain export keeps its zeros |

Stored pixels have one value for masked, dead and saturated. A second would change both stored formats and the edge's
kernels, and do nothing for stored runs. So saturation is inferred from the peaks. A wrong guess costs nothing in
integration, since neither flag is a trusted value. Pixels under the epoch's mask [keep their counts](hidden-pixels.md#exports).

DIALS needs a sensor, and we store none. A guess would apply a parallax that our geometry does not have, so the default is 1 µm.

## Figures

`benchmarks.science.dials_comparison export`, with DIALS 3.26 on an AMD EPYC, and the header's sensor. DIALS finds spots, indexes and integrates on each side.

| Frames | Crystals, export and originals | Common reflections | CC | Worst frame | Slope |
|---|---|---|---|---|---|
| Thaumatin | 7 and 8 | 23,217 | 0.9998 | 0.9993 | 1.000 |
| CuNiR | 4 and 4 | 7,807 | 0.9990 | 0.9987 | 1.000 |

The thaumatin frames that both indexed have equal numbers of spots, but DIALS's lattices differ a little. Our detector
is half a turn about the beam from the one that DIALS makes of a CBF, which is the likely cause and was not tested. The frame that it
did not index from the export has only 42% of its spots on a lattice.

`benchmarks.science.dials_comparison commands --stills 100` ran `dials.sh` unchanged on 93 simulated hits on four panels. It gave
merged files of 4,576 and 4,295 reflections for the two tags. They were not compared with the truth.

## Failures

- conda-forge's DIALS has no `dials.python`, so the script looks for Python beside `dials.import`.
- The first comparison matched crystals by orientation and gave CC 0.63. The thaumatin frames are a grid over one crystal, so all matched the first.
- `dials.cosym` 3.26 fails with pandas 3, on a read-only array. The environment needs `pandas<3`.
- CrystFEL is in neither Debian nor conda-forge, so `crystfel.sh` has not been run. Its list of orientations was checked against CrystFEL's parser by reading.

## Intensities in the stream

The centre keeps none durably, so the export integrates each indexed hit from the pixels that it has fetched anyway. What
that costs an export has not been measured.
