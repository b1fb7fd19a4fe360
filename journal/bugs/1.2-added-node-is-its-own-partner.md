# A node that was added again became its own partner

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** After `retire` and `add` without the first `--rack` or `--threads`, 1,004 of 1,004 acknowledged
frames lay on one disk, with no alarm.

**Cause.** The running node compared whole entries, so it did not know itself in the new one. The second `add` also
dropped its rack.

**Fix.** A node knows itself by name, and follows its own entry. A copy names the node that it is for, and any other
refuses it. A node that is added again at its address keeps its machine, rack and quota unless others are given.

**Test.** `tests/storage/test_names.py`.

**Cost.** None.
