# N189: a shifted space group was cut

- **Found by** a model that tested the readers of files, and had not written the code.
- **How it showed:** In a CRYST1 record whose space group began three or more columns late, `P 43 21 2` was read as `P 43` or `P 43 21`.
- **Cause:** The check that the columns cut nothing compared only the group's first letter.
- **Fix:** A group that begins late, with text just beyond its last column, is refused.
- **Test:** `tests/science/test_typed_cryst1.py`.
- **Cost:** None.
