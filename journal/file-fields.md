# Fields of a file that change its photons or its mask

**Problem.** Five kinds of file from other programs' bug reports were tried with `replay`. Three were stored wrongly in silence, and two were refused.

| File | Before | After |
|---|---|---|
| Scale and mask in a subgroup of the detector | 17 times the photons | 1.0 times, and the whole mask |
| Signed counts with a stated lower limit | Background 79% high | 0% |
| Gain stage in a dataset of its own | Strong pixels kept 9% | 100% |
| Open in SWMR mode; beam centre outside the chain | Refused | 4 of 4 indexed |

**Cause.** The reader knew a few names in three groups. `adapters/files/fields.py` now finds fields in one way, and `scaling.py` and `companions.py` apply or refuse each. The table is in docs/how-to/files.md.

**Found by going through the formats.** A geometry's `flag_*` and `max_adu` were compared with values that the file's scale had already changed. A CXI `mask` was ignored unless the
geometry named it. So were an unapplied flat field or count-rate table, `data_dark`, `counts_per_joule`, NXdata's older `scaling_factor`, listed storage cells, imgCIF's `linearity`,
`underload` and positive `undefined_value`, and `adu_bias` in a geometry. A replay of our own export masked its negative photons.

**Choices.**

- *Keep all negative integers* was rejected: a PILATUS's -1 and -2 would become counts. *Believe any negative limit* too: `flag_lessthan = -1` would keep the gaps. A limit under -2 decides, and otherwise a note says what was masked.
- *Mask every non-zero bit of a CXI mask* was rejected: Cheetah sets 0x2000 on the peaks. Bits on which the conventions disagree are refused.
- *Note and carry on* was rejected for a flat field or dark level of unknown meaning, since the stored photons would stay wrong. `--ignore-field` keeps every such file usable.

**Not checked.** No real file of these kinds was at hand. That DECTRIS multiplies by its flat field was from memory; yamtbx's script for uncorrected EIGER files does so too. EXtra-data gives `cellId` no fill value, so an absent module's is 0.
The one rule for all masks [failed on three facilities' ordinary files](bugs/masks-of-facilities.md).
A mask for each frame whose unknown bits first appear late is refused only when the replay reaches that frame.

## The keys and fields in full

Moved from the manual, as it stood before release 0.5.0.

- A frame is one two-dimensional array. Where `dim1` numbers the modules, they are stacked along the rows.
- Line ends, spacing, comments after `;` or ` #`, the case of keys and units, and exponents make no difference. Keys of other
  programs are skipped, but a likely slip such as `cofset` or `coffest` is refused, as is anything else that is wrong, with its line.

| In the geometry | What happens |
|---|---|
| `saturation_map` | A pixel over its value is masked. With a three-gain calibration it is refused, since those words flag themselves |
| A `mask` or `saturation_map` without a file of its own | Applied to HDF5 files in a replay. A live detector sends no such file, so edge nodes refuse to start. A `mask` under `[detector]` takes the place of such a mask |
| `adu_per_photon`, `adu_per_eV` | Scales a replay, but `adu_per_eV` is not applied to a CBF of a photon counter. The placeholder `adu_per_eV = 1` is refused for frames of integers. Unless a photon is within 25% of 1 ADU, a live cluster needs a `calibration`, and edge nodes refuse to start without one |
| `bandwidth`, `group_` and `rigid_group_` lines | Passed on to exported geometries and streams |
| Panels that overlap or lie in separate datasets; another `clen` between two panels; `scanv_beamxy`; a `rail_direction` off the beam; a `photon_energy_scale`; an `adu_bias`; a `detector_shift_x` or `_y` that is not a number | Refused |
| `dim` lines that put the frames anywhere but first, or pick a channel other than the first | Refused when an HDF5 file is read |

`distance_mm`, and a knob of that name, take the place of `clen`. Each panel's `coffset` is still added.
A CBF has no paths, so its header's distance stands in for one, unless the panels' median `coffset` is over 1 mm. Then give `--distance-mm`.

Each is applied, or the file is refused by the field's name. `--ignore-field NAME` does without an HDF5 field. They are looked for beside the frames,
and in the detector's group and its subgroups. The geometry's value flags and saturation maps apply to the stored values.

| Field | What happens |
|---|---|
| `data_offset` or `offset`; `data_scaling_factor`, `scaling_factor` or `adus_per_photon` | Applied. Any other scale than 1 takes the place of the factor, and a calibration that of both |
| `countrate_correction_lookup_table`, `flatfield` | Applied if the file says that the detector has not, unless there is a calibration. Only DECTRIS's flat field is known to multiply, so another is then refused |
| `data_dark`, `pedestal`; an `offset` or `scaling_factor` outside NXdata | Refused without a calibration |
| `units` of ADU, eV or keV; `counts_per_joule`; SwissFEL's `conversion_factor` if it is unset; a constant `gain` other than 1 | Refused without a scale |
| A `gain` for each pixel and frame, or `daq_rec`, beside unsigned frames | They are raw JUNGFRAU frames, and need a calibration of three stages |
| A `mask` or `pixel_mask` beside the frames, which the geometry does not name | A pixel is masked by 0 in SwissFEL's converted files, by the bits 0x16DF in Cheetah's, and by any bit but 22 in European XFEL's. In other files the bits 0x06FF do, and the mask is refused if a pixel has only other bits, or if most pixels are masked |
| Negative integers | Are a photon counter's flags. They are counts if there is a scale, a calibration or a mask beside the frames, or if `underload_value`, `flag_lessthan` or `flag_equal` is under -2. Those two keys do the same for live frames |
| imgCIF's `linearity`, with a scaling, an offset or a curve | Refused |
