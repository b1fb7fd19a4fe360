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

So a move down lost weak hits for good, and a verdict across a move favoured the higher energy. A warning came first, and was no fix.

## The calibration follows the knob

The kernels already scale each frame by its own energy. So the knob's energy now stands in for a missing one. `Reduction.energies` lists the last 128 with the
frame from which each applies. The agent adds one when the knob rests, commits it and tells the nodes, and only then begins a steady epoch. It follows the
epoch's setting, which is free of the readback's noise, and so treats a command and a turn by hand alike. The row holds the energy with a minus sign. The
ledger keeps a frame that was counted at another out of verdicts, and the export gives it as `counted_at_ev`.

| Option, judged without a trial | Why not |
|---|---|
| Load a reducer at each move, as for a threshold | It reads the files again, so an edited or missing one would fail a motor's move. It takes hundreds of megabytes, and forgets the hot pixels |
| A second command after the move | It outdates the epoch that a scan or a trial waits for |
| Calibrate at the knob's lower limit | False peaks where the limits are wide, and the bias stays |
| Store the knob's energy as the frame's own | A cut-off node's stale value would be used for indexing |
| Mix the energy into the row's version | Frames that have their own energy would leave verdicts for nothing, and the export could not say what was used |

**What it costs.** A transition of the energy takes one more commit and one call to the edge nodes, or up to 2 s more while one of them is silent.
An energy within 1% of the geometry's is counted at the geometry's, as a frame's own is. `adu_per_photon` stays in exports, for an energy that was corrected afterwards.
A knob that reads wrong cannot be corrected afterwards, as `photon_ev` under `[detector]` cannot.

**On real processes.** A detector in keV at 100 Hz, whose frames had no energy, went from 9537 eV to 7000 by command, to 12000 by hand, and to 8000 between
two series. In the export of each steady epoch, the numbers of pixels with 0, 1, 2 and 3 photons agreed within 0.5%, and `adu_per_photon` was 1.

## While the knob moves

Frames of a move were counted at the energy of the last rest, so a move down stored weak hits as blanks. The tables above show that the error has a harmless side:
too low an energy adds about one false peak a frame at half the true one, and finds more hits. So a transition is counted at the lowest energy that the knob may pass through.

| The knob | Is counted at |
|---|---|
| Has a target | The lower of start and target. The nodes are told before the move is sent, so a move down makes its one commit earlier, and no more |
| Is anywhere else, as when turned by hand or overshooting | 80% of its readback, again whenever that has become over 90%. Each such value replaces the last, from the transition's first frame on |
| Rests | Its energy, but only once the rest has settled and its lags have passed. A pause on the way down, or a beam that is behind the readback, would lose hits otherwise |

| Option, judged without a trial | Why not |
|---|---|
| The knob's lower limit for every turn by hand | Limits do not bind a hand, and with wide ones a photon counts tenfold, so that blanks become hits and flood the disks |
| Follow the readback itself | It is always late, and on the way down late means too high. It also takes a new generation at each reading, and each makes lanes send raw blocks again |
| Keep the pixels of all blanks of the transition | At full rate no disk takes that, and no export reaches blanks |

A turn by hand now gives its 80 ms of confirmed rest to the transition. A move down waits, within `move_timeout_s`, while two nodes that could save together are silent.
An energy can now be committed during a load, so the loaded settings take over its `revisions`. Without that, the nodes ignored them as older.

**On real processes** (AMD EPYC, 100 Hz, every frame a weak hit, 2 s from 14 to 6 keV), a commanded move stored 24 hits as blanks before, and none now. A turn by hand stored 28, and none now: its first 4 frames were counted up to 1.2% too high.
