# A node whose disk hung could not be retired

**Found by.** A model.

**How it showed.** `retire` waited for ever, and `--dead` was refused since the node answered.

**Cause.** The steward took any answer for a sign of life, and then waited for writes that would never end.

**Fix.** The answer says whether the disk hangs. Then `--dead` is accepted, and a plain `retire` says to give it.

**Test.** `tests/members/test_failed_nodes.py`.

**Cost.** `MembersTold` has a new field.
