# 6.9: `up` stopped all its nodes when a name did not resolve

- **Found by** a model that tested storage, and had not written the code.
- **How it showed:** After a `cluster add` while the name service was away, no node ran, and none came back.
- **Cause:** Each change of members decided anew which machine this is, and a failed look-up meant none.
- **Fix:** A name that once meant this machine always does. Only the machines of added nodes are looked up, and again until they are found.
- **Test:** `deploy/up::no_node_is_stopped_when_the_machines_name_no_longer_resolves`.
- **Cost:** None.
