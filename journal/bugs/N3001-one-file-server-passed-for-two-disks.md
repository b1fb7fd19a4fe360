# N3001: one file server, or one machine under two names, passed for two disks

**State.** Fixed, within the limit below.

**Found by.** A model that read the code and the records of release 0.7.0.

**How it showed.** Nothing warned that one fault could take both copies.

**Cause.** Disks were compared only between nodes with one machine's name.

**Fix.** A device's name now says where it holds: within one running kernel, by its boot id, or on the network. The alarm `one disk`, the choice of a partner and the ledger's count of batches in one place all compare across machines.

**Test.** `tests/net/test_devices.py`, `tests/storage/test_one_disk.py` and `tests/ledger/test_copy_places.py`. No real file server was at hand.

**Cost.** A trial that gives one machine several names gets the note `one disk`.

**What is left.** A server that is mounted under two names is taken for two. `up` refuses only what one machine can see. The archive's nodes are not compared across machines.
