# N3554: a shaded module in grainy light was stored up to three photons high

**State.** Fixed, by undoing a part of [N1154](N1154-drift-rounded-the-wrong-way.md)'s third fix, which caused it.

**Found by.** A model that tested the fixes of others.

**How it showed.** With `Reducer` on synthetic frames of 5 or 10 photons a pixel and no drift. A module was 20% darker than the others, in light
with powder rings, speckle or 2% of third harmonic. Up to 8 of 8 frames were stored wrongly. 0.7.0 stored all rightly.

**Cause.** Extra variance on a darker module was taken for a fall of its pedestal. Light alone can do both.

**Fix.** Darkness only decides which way to round a drift that the phase has shown. A fall by whole photons needs counts below zero.

**Test.** `science/drifted_pedestal::a_shaded_module_in_grainy_light_is_not_lifted`. The finder's script passes.

**Cost.** A module's fall by one whole photon is followed up to about 4 photons a pixel, in place of 14. A fall by two is missed at 10.
Five cases of `whole_photons_of_a_module_s_drift_are_taken_off_and_flagged` are now expected failures, under N1154. A shadow needs no
fault, so its pixels count for more.
