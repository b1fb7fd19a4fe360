# N3178: a stepped delay stage could not be binned by its measured delay

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** `merge --by delay_ps` ended with "differ in their pump_delay_ps".

**Cause.** Only the knob that was grouped by could differ.

**Fix.** One timing knob may differ if the groups go by a measured delay, and if that delay follows the knob. A tool that measures only the jitter is refused, since its bins would pool all steps. Both are known by their usual names, such as `pump_delay_ps` and `delay_ps`.

**Test.** `test_a_stepped_stage_is_binned_by_the_measured_delay_only_if_that_follows_it`. The case `stepped_delay_cannot_be_binned_by_measured_delay` passes.

**Cost.** None.
