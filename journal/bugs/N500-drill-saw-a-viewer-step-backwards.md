# A drill reported a step backwards that no viewer took

**Found by.** A model that ran the release checks.

**How it showed.** `scenarios/rough-traffic.toml`, and the worker column of `benchmarks/faults/fault_matrix.py` on a quiet machine, each failed
"no viewer steps backwards" once, by one result. In the first's `results.jsonl` the versions rose from line to line, but the turn to stale of
version 1259 had a time 0.3 ms after the arrival of version 1261. The second's record was not kept. It failed 0.9 s after the last frame, when results turn stale.

**Cause.** The drill's recorder, not the pipeline. An earlier fix wrote a turn to stale with the time at which it was due. The event loop rounds its timers
to milliseconds, so one can run early, and the line then bore a time in the future. The checks sort the record by time.

**Fix.** The turn bears the time at which it was due or the present, whichever is earlier. No check changed.

**Test.** `tests/sim/test_starved_viewer.py::test_the_record_stays_in_order_when_the_timer_runs_early`.
