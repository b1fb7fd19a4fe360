# 6.4: an export that lacked crystals succeeded

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** Exit 0 without 71 of 291 crystals, with two edge nodes down.
- **Cause:** Stored hits, ice included, were compared with published hits, which leave ice out and may be old.
- **Fix:** It fails whenever two edge nodes are silent together, or a listed batch cannot be read. Published counts can only add doubt, and frames are
  compared too, which screening does not change.
- **Test:** `adapters/export_whole::it_fails_while_two_edge_nodes_may_hide_a_batch`.
- **Cost:** With two edge nodes silent the export fails even if it happens to be whole. Its files are still written.
