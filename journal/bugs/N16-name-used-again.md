# N16: a name that was used again carried on the old experiment

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** After a delete on one machine, `experiment new` took the name, and the new team exported 160 hits of the last.
- **Cause:** Only this machine's folders were asked.
- **Fix:** `new` notes each name that it leaves in the cluster file's `earlier_experiments`, which travels with the file, and refuses those.
- **Test:** `deploy/experiments::a_name_is_not_used_again_although_this_machine_has_deleted_its_data`.
- **Cost:** The cluster file has a new key. Names from before the upgrade are not in it.
