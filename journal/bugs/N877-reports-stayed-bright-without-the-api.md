# N877: reports stayed bright without the API

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** With the API paused, a trial's report, a tune's charts and the nodes' line stayed bright.

**Cause.** The first two never faded. The nodes faded only once their own request had timed out.

**Fix.** All fade as soon as the stream is silent.

**Test.** `tests/api/test_dashboard_trials.py::test_a_trials_report_and_the_nodes_fade_while_the_api_is_silent`

**Cost.** None known.
