# N3126: `export --follow` called all hits exported despite damage

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** With both copies of some batches damaged, it said that all hits were in the parts, and ended with status 0.

**Cause.** It did not look at which batches had come.

**Fix.** Its reader reports the batches that were listed and not given, and the export says so. Nodes stop listing a batch once they know of its damage, so at the end the parts
are also compared with the hits that each result counts as saved. Either lack gives a status other than 0.

**Test.** `test_it_fails_if_both_copies_of_some_hits_are_damaged` in `tests/shots/test_follow_faults.py`. The case `ages/follow_calls_all_hits_exported_despite_damage` passes.

**Cost.** The last step reads the lists of all parts' hits, at 28 bytes a hit.
