# N104: a stopped etcd cluster could not be exported from a full or read-only folder

- **Found by** a model that tested the operator's tools on real processes, and had not written the code.
- **How it showed:** `export` and `audit` ended with status 1, saying that store0 had no files that could be read. 6.8 had been fixed only for SQLite.
- **Cause:** The member was copied into its own folder.
- **Fix:** The copy goes to `TMPDIR`.
- **Test:** `test_a_stopped_etcd_member_is_read_alone_on_other_ports` in `tests/deploy/test_experiments_system.py`.
- **Cost:** Room in `TMPDIR` for each member.
