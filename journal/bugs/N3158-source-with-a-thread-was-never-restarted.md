# N3158: a source whose module has a thread was never restarted

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** After one exception, none of 2,402 later shots was saved.

**Cause.** The interpreter waited for the thread, so `up` saw a living process.

**Fix.** The process ends 2 s after its main thread, however that ends.

**Test.** `adapters/source::a_gateway_whose_source_fails_ends_though_its_module_has_a_thread`. The case
`source_with_a_thread_is_never_restarted` failed before, and passes unchanged.

**Cost.** None.
