# 8.1: a test's IOC found its port in use

- **Found by** CI, in a fresh clone of 0.3.0.
- **How it showed:** `test_a_record_that_is_nudged_within_its_tolerance_starts_its_lag` failed now and then with "address in use".
- **Cause:** each call of `free_addresses()` shuffled the ports anew, and a port looks free until its listener has started. The fixture draws five
  ports from three calls, among the 461 of its share, so two of them were the same in about 2% of the tests.
- **Fix:** all calls in one process take turns from one ring, so a port comes again only after all the others.
- **Test:** `deploy/layout::callers_that_do_not_know_of_each_other_get_different_ports`.
- **Cost:** none.
