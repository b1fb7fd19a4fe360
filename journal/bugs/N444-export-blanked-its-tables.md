# N444: a second export blanked the figures in its tables

**Found by.** A model, on real processes.

**How it showed.** After the store's disk was replaced, exporting an earlier experiment again emptied every figure and
verdict in `epochs.csv` and `report.html`. They were the last copy.

**Cause.** Parts were never replaced by poorer ones, but the tables were always written anew.

**Fix.** The tables are kept if `epochs.csv` includes more frames of an epoch than its result does now. The command says so.

**Test.** `test_the_tables_are_kept_when_the_store_has_lost_their_figures`, in `tests/adapters/test_export_whole.py`.
The original case passes.

**Cost.** Kept tables get no rows for epochs that are exported later. Another folder does.
