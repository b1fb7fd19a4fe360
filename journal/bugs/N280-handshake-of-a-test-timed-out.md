# N280: the handshake of a test timed out

- **Found by** a full CI run, started by a model, on a machine with a load of 110 on 32 cores.
- **How it showed:** `test_refused_unknown_and_absent_are_kept_apart[tls]` failed once. Dialling again after a timeout got no answer within 2 s.
- **Cause, not proved:** Both ends share one process, so a stall of that process ends the handshake. A full garbage collection of a test worker takes 0.4 s
  before any test has run, and longer after the virtual clusters and under load. Nodes freeze their heap at the start, and do not have that pause.
- **Ruled out:** a race between closing a TLS connection and dialling again. 9,966 such rounds in six processes had no failure.
- **Fix:** The tests on real sockets collect first. No limit was changed, and there is no test of its own.
