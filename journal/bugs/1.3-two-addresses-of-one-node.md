# Two addresses of one node made two copies

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With edge1 at `localhost:P` and edge0 at `127.0.0.1:P`, edge0 alone acknowledged frames, and the
ledger counted them.

**Cause.** Nodes were known only by the addresses that were dialled.

**Fix.** `Holdings` and `Followed` carry the node's name, and `storage/copies.py` takes an answer under another name for
silence. A copy names the node that it is for. Peers raise the alarm `address`.

**Test.** `tests/storage/test_names.py`.

**Cost.** Three messages have a new field.
