# Geometry keys that were read and dropped

**Problem.** The reader skips keys that it does not know, because other programs add their own. `saturation_map` went that way, so
we went through CrystFEL's manual key by key, and asked of each whether leaving it out changes an answer.

| Key | What went wrong | Now |
|---|---|---|
| `saturation_map` | Saturated pixels counted, and were stored as good | Honoured |
| A panel's `max_adu` or flags | The strictest panel's masked all panels | Honoured for each panel |
| `mask`, `data` or `dim` below the last panel; `mask0_badbit`; `p0 coffset` | Skipped as foreign | Refused |
| `scanv_beamxy`, `rail_direction`, `photon_energy_scale` | Every peak was misplaced | Refused |
| Panels in two datasets; frames along another axis; a second channel | Other pixels were read | Refused |
| `bandwidth` | Lost from exported files | Passed on |

Limits for each pixel could have gone into the kernels. They are rare, and every user would pay in compile time, so they take a
numpy pass over a copy of the frame.

**Two lines are refused in live use.** A mask inside the data files, and `adu_per_photon`, describe files that a live detector does
not send. Honouring the scale was built and taken out again: CrystFEL's own example has `adu_per_eV = 1.0` as a placeholder. With a
photon counter, that would divide every pixel by thousands, veto every frame and drop its pixels. An alarm came next, so as not to stop
clusters that ran correctly. But the others went on with bad pixels unmasked, or with ADU taken for photons. Nothing tells the two kinds
apart, and the remedy is one line, so edge nodes now refuse to start. `export` and `audit` load no reducer, and still open such a folder.

Geometry, cell and stream files were also saved again in about 23 ways each (line ends, encodings, spacing). None was misread.
