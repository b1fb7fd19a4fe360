# N188: a cluster file changed its owner

- **Found by** a model that tested the operator's tools on real processes, and had not written the code.
- **How it showed:** `experiment new`, run as root, left a file of mode 0640 to root, so the nodes' user could not read it. 0.3.0 wrote in place, and kept the owner.
- **Cause:** `replace_file` gave its draft the old file's mode, but not its owner and group.
- **Fix:** It gives it those too, as far as the user may.
- **Test:** `tests/deploy/test_file_owner.py`.
- **Cost:** None. A user other than root who rewrites another's file still becomes its owner, with the group and mode kept.
