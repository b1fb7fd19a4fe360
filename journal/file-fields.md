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
