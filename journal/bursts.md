# Constants for each storage cell

## The problem

A JUNGFRAU takes bursts of up to 16 frames, and the detectors of European XFEL take trains of 352. Each frame of a burst lies in another storage cell, which has its own pedestals.
A calibration held one set, so such frames were refused.

## The design

**The frame's `slot` names the cell.** Every row has that field already, so no message or stored format changes, and the exports carry it.
For a JUNGFRAU the slot is the cell's number, which each module's header gives. The place in the burst would have needed the detector's starting cell too, and a frame that was lost would have shifted it.

**A cell is another set of tables, and no kernel knows of cells.** The reducer divides a block where the slot changes, and hands the kernels that cell's tables.
The cells share the plan, the buffers, and what is learnt of the jet and of hot pixels. Indexing the tables by cell inside the kernels was rejected without a trial:
it would save a Python call for each frame, but every kernel that reads a constant would change, for a gain that only small frames could show.

| Choice | Why | Instead of |
|---|---|---|
| A pedestal of NaN masks a pixel in one cell | Cells with one gain share their table of scales, which halves the memory | Masking a pixel that is bad in any cell. At 0.1% a cell, 352 cells would hide 30% |
| The whole array of pedestals is one shared table | The lanes of a machine map one copy | A shared table for each cell, which takes two open files each |
| `calibrate` reads the darks again if the sums of all cells pass 4 GB | 352 cells of a megapixel need 11 GB of sums | One pass |
| The file has version 2 | An older release refuses it, and says to upgrade | An added key, with which it would have failed on the shape |

## Costs

Blanks of a water ring, on one core of a busy AMD EPYC, in turn with a calibration of one cell. Three rounds followed a first one, which took 7.5 and 1.2 ms while it made the tables.

| Detector | ms a frame: bursts | One cell | Making the calibration, and the reducer |
|---|---|---|---|
| 2048 x 2048, three gains, 16 cells | 1.84 to 1.89 | 1.42 to 1.45 | 3.3 s, 4.0 s |
| 1024 x 1024, one gain, 352 cells | 0.67 to 0.68 | 0.39 to 0.41 | 7.6 s, 10.1 s |

Each frame now takes a call of its own, and its constants come from memory, where those of one cell stay in the cache. The two causes were not timed apart.

An export of replayed bursts has each hit's exact photons, its cell as `slot`, and the calibration (`tests/adapters/test_burst_files.py`).

## Not done

- A drift within a module is not tracked. Each cell would need its own measurement and its own copy of the pedestal, which would hold a lane's thread for about 20 s with 16 cells.
- A pixel that is hot in one cell alone is seen in only a share of the frames, and is recognised later, or never.
- AGIPD's own gain words are not read. Its frames must come with one gain, or with JUNGFRAU's gain bits.
- No real burst was to be had. All frames here were synthetic.
