# N441: replaced store disks, or a moved store, locked every earlier experiment

**Found by.** A model, on real processes.

**How it showed.** After two etcd disks were replaced in turn, or the SQLite store was moved and its machine was gone,
`export` and `audit` of an earlier experiment failed with "The control store does not answer". Its frames were whole.

**Cause.** Reading asked for a majority of store nodes, and a stopped experiment's store is never repaired. N178's fix
had made an exception only for a single store node on its old machine.

**Fix.** No majority is asked for. The furthest store node that answers is read, or none, and the witness completes it.
Any store node is woken without its folder. One whose machine has left the cluster file need not be served.

**Test.** `tests/adapters/test_export_without_store.py`. Both of the original cases pass.

**Cost.** Such an export waits 10 s for the store nodes that have nothing, and has no figures if none has.
