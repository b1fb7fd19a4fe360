# A restarted store node stayed doubted until it was needed

- **How it showed:** One etcd member was replaced. Half a minute later the other two store nodes were paused, with their members still running. The first refused every request,
  and a restarted ledger waited for it. On 4 cores that happened in three runs of three, and on 32 in none.
- **Cause:** A node asked its peers to vouch for it only when a client's request came. Clients stay with a node that answers, so none had come.
- **Fix:** A doubted node asks every 2 s. It seals the store only at a client's request, as before.
- **Test:** `test_a_restarted_node_has_itself_vouched_for_before_any_client_needs_it`, in `tests/control/test_etcd_harm.py`.
