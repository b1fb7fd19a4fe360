# 8.7: a drill's client applied settings out of order

- **Found by** a model that read CI's results and the git history.
- **How it showed:** In an overload, a later setting was accepted before an earlier one. The read-back mixed indexing versions.
- **Cause:** Each setting was a task of its own, and outcomes were ranked without their version.
- **Fix:** Each client sends its settings one at a time, and the newest version wins in the read-back.
- **Test:** `sim/drill_strictness::a_client_whose_first_command_is_slow_does_not_overtake_it` and `::the_newest_indexing_version_is_read_back`.
- **Cost:** None.
