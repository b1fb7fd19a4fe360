# N848: huge count of decisions

**State.** Fixed.

**Found by** a model that reviewed 0.5.0.

**How it showed.** `decisions` beyond 64 bits gave HTTP 500.

**Cause.** The field had no bounds, and the message to the agent could not hold it.

**Fix.** It is bounded to 64 signed bits.

**Test.** `tests/api/test_client_steering.py::test_a_count_of_decisions_beyond_64_bits_is_refused`

**Cost.** None known.
