# N3171: a held-up request, or a wrong clock, undid a correction

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** Delays that were corrected to 2.0 went back to 1.0 when a paused API process woke. With one machine's clock 5 s behind, the correction never showed.

**Cause.** The API process dated values by its wall clock, when it got to them.

**Fix.** A call first takes a turn, which is stored on the edge nodes and lies above all earlier ones, and every retry carries it. See [The order and the shots of later values](../later-values.md).

A request without a turn, as from a client of 0.7.0, gets one on arrival, and is dropped if its sender has hung up by then. It can still undo a correction if it was held up in the network.

**Test.** The property test in `tests/shots/test_corrections.py`. The cases `paused_api_undoes_corrected_values` and `clock_behind_makes_a_corrected_value_lose` pass: both end with 2.0.

**Cost.** A call takes two requests and two saves in place of one. It is refused while so many edge nodes are silent that both copies of a turn may be on them.
