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
