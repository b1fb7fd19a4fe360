# N874: centre's report hid a dead edge node

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** A report from the centre showed a killed edge node as ready.

**Cause.** Ledgers took reports of any role.

**Fix.** They refuse the hutch's roles.

**Test.** `test_a_ledger_takes_no_report_in_the_name_of_an_edge_node` in `tests/archive/`. The finder's case passes on real processes.

**Cost.** None.

**Second fix.** From stored format 4 on, a ledger that has `archive.secret` takes an archive node's report only with a proof of it.
`test_the_centres_secret_cannot_report_for_a_dead_archive_node` shows that. The centre's secret is the brokers' own, so it still reports for them.
