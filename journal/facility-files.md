# Reading files as facilities write them

## The problem

Release 0.2.2 had been tested on files that we wrote ourselves. Eleven small inputs, each modelled on a public file or
report, were misread or refused. The worst were silent: frames that were never written counted as blanks, and a mask or a
count limit under another name was passed over, so that overloads became hits.

## A library, or our own walk through NXmx

We read the source of `nxmx` 0.0.8 and ran it on three public masters.

| Master | `nxmx` | Ours, with made-up data files beside it |
|---|---|---|
| Diamond's `Therm_6_2.nxs` and `xrc_209_master.h5` | Module, wavelength and saturation found | The same, and the chains put the beam where `beam_center_x` and `_y` say |
| `dectris_eiger_master.h5` (firmware 1.6) | `IndexError` | Geometry and cutoff found |

It also has nothing for channels, `pixel_mask_N`, the count cutoff or absent data, and takes 0.56 s to import. It would
have replaced only the search by class and the chains, with our own code still needed as a fallback. We did not take it.

## CBF

FabIO expands only byte offset, and only logs a failed checksum. CBFlib (`pycbf`) expands everything, and took 49 ms for
a PILATUS 6M frame, so we wanted it alone. But we found no wheel for Python 3.14 or for ARM. So FabIO's decoder does byte
offset on every platform, CBFlib does the rest, and we check the size and the checksum ourselves. That frame now takes
26 ms against 47 ms in 0.2.2 (medians of 15, on a shared AMD EPYC with under 0.1% steal; only a hint).

The real packed files from LCLS have no PILATUS header, so we read imgCIF's table of axes too. From that alone, all four
public CSPAD frames of thermolysin (dials/data-files) index, with 64 panels. On a Diamond file that has both kinds of
header the two beam centres agree to 0.02 pixels. On another the summary says 100 mm and (2000, 2000), and the axes say
105 mm and a point on the detector, so the axes count.

That success hid a new misread. Those files state a gain of 1, and their ADU were taken for photons: 750 to 1,000 peaks a
frame, against 90 to 200 at 25 ADU a photon. Simulated blanks at that gain gave up to 766 false peaks. A file that shows
that it is not in photons is now refused without a scale.

## Frames that were never written

Looking at the pixels cannot tell an unwritten frame from a dark one, so we ask HDF5: which chunks exist, and which frames
of a virtual dataset's sources. We expected HDF5 to give the fill value for a source that is too short. It does so when
the mapping selects a slab, but raises an error when the mapping selects the whole source. Leaving those frames out
avoids both. A master that plans a million frames in 1,000 files opens in 0.17 s.

Space that was set aside in one piece shows nothing to HDF5. For that case only, frames of nothing but zeros are dropped
from the end of a run.

An absent file may be a stopped run or an unfinished copy. If the last file present ends early, the run was stopped, and we
go on with a note. Otherwise we refuse, and name the file and `--skip-absent`. Going on always would have been more
convenient, but a copy that lacks its last file would give a smaller result with a success status.

## JUNGFRAU's mode

We first meant to record the mode in the calibration file. The first stage's gain already shows it (about 40 against about
100 ADU/keV), so that value is checked against the mode instead, which also covers files made by earlier releases. It is
only ever used to refuse: the maps are chosen by `daq_rec` or by the user.

## Not tried on real files

DECTRIS's 2024 layout follows only its documentation, which does not say whether the module's offset repeats the
detector's translation. Both readings are handled. The high-gain mode, and NXmx with several detectors, were tested only on
files that we wrote.

## What calibration and replay read, in full

Moved from the manual, as it stood before release 0.5.0.

Each writes `calibration.npz`, with `pedestal` (ADU) and `gain` (ADU/keV) of shape (1 or 3, rows, columns),
`photon_energy_ev`, and the format's `version`, which is 1. A file without `version` is read as version 1, and any other
version is refused. Several files are modules, stacked along the rows in the order given. Photons are counted at the geometry's energy,
or at a frame's own, so one calibration serves any. With `per_photon`, which `replay` sets for `adu_per_photon`, a frame's own is ignored. `photon_energy_ev` counts only for a geometry that has none.

| Input | Form |
|---|---|
| Dark frames | Any file that `replay` reads, at least 10 frames for each gain stage, in any order. `--geom` says where they lie, if not in a usual place. Words that say nothing, and frames that are far brighter or darker than the others, are left out. Pixels that are stuck or five times noisier than most are masked. Frames of several storage cells are refused, here and in a replay with a calibration |
| JUNGFRAU gain | A module's `.bin` of 3, 4 or 6 maps of 512 x 1024 float64, an `.npy`, or HDF5 as for pedestals |
| JUNGFRAU pedestal | An `.npy`, or HDF5 with `gain0` to `gain2`, or with `gains` and an optional `pixel_mask`. Means of whole words and of 14-bit values are both recognised |

A JUNGFRAU file of four or six maps serves two modes: after G0, G1 and G2 come HG0, or HG0 to HG2. The mode is taken from
the darks' `daq_rec`, as SwissFEL writes it, or from `--gain-mode normal` or `--gain-mode high`. Without either, such a file is
refused. So are gains that do not fit the mode, here and in a replay of frames that record theirs.

`replay` starts a cluster on this machine, sends it the frames, waits until every hit is refined, and lists the frames.
Without `--cell` it finds the cell, and corrects the geometry if that needs it. If under half of 25 or more hits index, it waits for the advice on why.
`--json` prints a line for each frame, and then the final result. `--out` keeps the cluster's folder, for `export`.
`--calibration`, `--mask`, `--min-peaks` and `--lone-pixels` are as in reduction.md. Pixels are
scaled once, by the first of these that is there: `--calibration` or `--adu-per-photon`; the geometry's `adu_per_photon` or `adu_per_eV`; the
file's own scale or gain. A file that shows that its pixels are not photon counts is refused without any. An HDF5 file that is still open in SWMR mode gives the frames written so far.

| Files | Frames | Without `--geom` | Masks |
|---|---|---|---|
| `.cbf`, also `.gz` or `.bz2` | One each. Several arrays are modules, stacked along the rows, or side by side if the geometry has them so | imgCIF's table of axes, or else the PILATUS header, unless that is of a curved or swung-out detector | Counts over `Count_cutoff` or beyond imgCIF's overload and underload, its undefined value, and a photon counter's negative ones |
| NXmx master | The NXdata's signal, its linked `data_000001` and on, or the detector's own `data` | The modules' `depends_on` chains. Without modules, the beam centre, pixel size and distance. The centre also counts if the chain leaves a lone module's corner in the beam | The low 16 bits of every `pixel_mask`, for all frames or for each; counts beyond `saturation_value`, `underload_value` or the count cutoff |
| CXI and other HDF5 | The geometry's `data`, or `/entry_1/data_1/data`, or `/data/data` | Not possible | The geometry's `mask`, for all frames or for each |

All frames of one replay must share a distance and, without `--geom`, a beam centre. Their photon energy may vary.
In the geometry's paths for frames, headers and masks, `%` stands for the group of each shot.

CBF compressions other than byte offset need `pycbf`, which the `files` extra installs on x86-64 Linux up to Python 3.13.
An image that fails its checksum is refused.

### NXmx

Groups are found by their class, whatever their names.

| In the file | What happens |
|---|---|
| Several thresholds | The channel of `default_slice`, or else the first, is read with its own mask and limits |
| Data of (frames, modules, rows, columns); several detectors with their own `data` | They are stacked along the rows |
| A spectrum in `incident_wavelength` | Its weighted mean counts. `incident_energy` stands in for a wavelength that is unset |
| Data of four dimensions that names neither channels nor modules | Refused, unless the geometry's `dim1 = 0` picks the first layer |
| Pixels declared wider than they were written | They keep the flags of the narrower type |
| Several entries | Refused, until the geometry's `data` chooses one |
| An axis that moves the detector during the run; `data_stride` | Refused, unless `--geom` gives the geometry |

### Frames that were never written

A master lists the frames that were planned. Those that its data files do not hold are left out, with a note, and the
others keep their numbers. So are frames that SwissFEL's `is_good_frame` rejects, and frames of nothing but zeros at the
end of a master's run. A module that is missing from a frame is masked.

A data file that is absent is refused by name, because it may only not have been copied. `--skip-absent` goes on without
it, and also without an absent file of masks. The option is not needed if the last data file that is present ends early,
since that shows that the run was stopped.

### Headers that are not believed

| Value | Possible | Otherwise give |
|---|---|---|
| Camera length, with the panels' `coffset` | 1 mm to 20 m | `--distance-mm` |
| Photon energy | 100 eV to 10 MeV | `--photon-ev`. If only some frames lack one, they get the others' median, with a note |
| Pixel size | 0.1 µm to 10 mm | `--geom` |
| Beam centre of a flat detector | Within one width of its edges, and not (0, 0) or (-1, -1) | `--geom` |
| Highest count | Above zero | Nothing: no limit applies |
