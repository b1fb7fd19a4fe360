# N3001: one file server, or one machine under two names, passed for two disks

**State.** Fixed, within the limit below.

**Found by.** A model that read the code and the records of release 0.7.0.

**How it showed.** Nothing warned that one fault could take both copies.

**Cause.** Disks were compared only between nodes with one machine's name.

**Fix.** A device's name now says where it holds: within one running kernel, by its boot id, or on the network. The alarm `one disk`, the choice of a partner and the ledger's count of batches in one place all compare across machines.

**Test.** `tests/net/test_devices.py`, `tests/storage/test_one_disk.py` and `tests/ledger/test_copy_places.py`. No real file server was at hand.

**Cost.** A trial that gives one machine several names gets the note `one disk`.

**Second fix.** A file server is also known by the address at which it was mounted. Archive machines without a rack count as one place if
they use one server, so the edge keeps its pixels and the alarm `racks` says why.
`test_archive_machines_on_one_file_server_under_two_names_hold_one_copy` shows both. The cost is that an archive on one shared file system
lets the edge trim nothing until its nodes are given different racks.

**What is left.** A server with two names and two addresses is taken for two, as is an archive machine under two names. `up` refuses only
what one machine can see.
