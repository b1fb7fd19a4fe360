# `add` dropped the new rack of a node that came back

**Found by.** A model.

**How it showed.** A node of the cluster file was retired, moved, and added with `--rack A`. A node of rack A kept it as
its partner, and the loss of that rack cost 584 of 608 frames.

**Cause.** The cluster file's line always won over the entry in the list of members. For a node that still drained or
was in service, the options were not even stored.

**Fix.** The entry notes the line that it stands in place of, and wins for as long as the file has that line. So a later
edit of the file counts too. Other options for a node in service are refused.

**Test.** `tests/members/test_placing.py`.

**Cost.** An entry has the new field `in_place_of`. Older lists read as before.
