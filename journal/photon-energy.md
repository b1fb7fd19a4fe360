# The user says which photon energy counts

**Problem.** After a correction, the agent guessed which of a sender's energies were wrong. Four rules in turn failed
([N231](bugs/N231-corrected-energy-ended-with-its-epoch.md), [N330](bugs/N330-one-correction-overruled-later-energies.md),
[N334](bugs/N334-corrected-energy-lapsed.md), [N354](bugs/N354-right-sender-was-overruled.md)), because a wrong energy and a moved one look the same.
A knob `photon_ev` was ignored: at 9600 eV the export said 9537.

**Decision.** `Indexing.energy_from` is `frames` or `geometry`, and only a command changes it. The knob replaces the geometry's value in
`Reader.geometry_text`, through which indexing, screening, plots, advice, completeness and the picture all get their geometry. The ledger warns when frames
disagree. The survey of senders is gone. The 1% band stays only for epochs without the field, which also ignore the knob, so that their figures stay.

| Option, judged without a trial | Why not |
|---|---|
| A new energy implies `geometry` | That is N330 again: a right sender is overruled after its next move. So the command is rejected, though that breaks a program which corrects the energy |
| Store a geometry for each position of the knob | A scan would put thousands of geometries into the epoch map, and each would look like a correction |
| Load a new reducer at each move, for a calibration in keV | A second transition for each move and each turn by hand |
| Rescale exported pixels | They would be rounded twice. `adu_per_photon` in the exported geometry is exact |

**What a stale calibration costs live.** False peaks a frame in 30 blanks of 512 x 512, by the ratio of the true energy to the loaded one. A hit needs 12.

| Photons a pixel | 0.6 | 1 | 1.25 | 1.5 | 2 |
|---|---|---|---|---|---|
| 0.1 | 0 | 0 | 0.03 | 0.27 | 1.03 |
| 2 | 0 | 0.07 | 0.13 | 0.17 | 0.47 |
| 20 | 0 | 0 | 0.13 | 0.10 | 0.20 |

Hits among 100 weak patterns, by the same ratio. Each has 60 spots, with a strength chosen so that about half are hits, which is the worst case.

| Photons a pixel | 0.5 | 0.8 | 0.9 | 0.95 | 1 | 1.25 |
|---|---|---|---|---|---|---|
| 0.1 | 27 | 45 | 50 | 52 | 55 | 63 |
| 2 | 26 | 37 | 40 | 41 | 42 | 45 |
| 20 | 20 | 30 | 33 | 36 | 37 | 38 |

**So a move down loses weak hits for good, as it did in 0.4.0, and a verdict across a move favours the higher energy. That is open.** The epoch is warned.
The cure is a reducer that follows the knob. A second command after each move would outdate the epoch that a scan or a trial waits for, so the
load must become part of the move itself. Calibrating at the knob's lower limit would give false peaks where the limits are wide.

At a lower energy, rounding also merges neighbouring counts, and a row's `signal` and `background` stay in photons of the loaded
energy. A sender that gives each frame's energy avoids all of this. A knob that reads wrong cannot be corrected afterwards, as `photon_ev` under `[detector]` cannot.
