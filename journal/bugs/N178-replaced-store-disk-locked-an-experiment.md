# N178: a replaced store disk locked an earlier experiment

**Found by.** A model that tested the core on real processes.

**How it showed.** After the SQLite store's disk was replaced, `export` and `audit` of an earlier experiment asked for `experiment serve`, while that ran.
The frames and the witness were whole.

**Cause.** Only nodes with a folder were woken, and reading needs a store that answers.

**Fix.** An experiment's only store node is woken without its folder too. It is then an old store like any other, and the witness gives the epochs. On a
machine that has no records at all, `serve` does so only while another machine serves the experiment, so a mistyped name starts nothing.

**Test.** `tests/adapters/test_export_without_store.py`.

**Cost.** The results went with the disk, so the export lists the epochs without figures, and cannot compare its hits with them.
