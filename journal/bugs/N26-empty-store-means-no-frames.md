# N26: an empty or damaged store made `export` say that no frames were taken

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** With 189 acknowledged hits and the whole witness on the edge nodes.
- **Cause:** As 6.2: the stopped store was believed.
- **Fix:** That of 6.2.
- **Test:** `adapters/export_whole::an_emptied_store_is_not_believed_and_epochs_without_a_result_keep_their_rows`.
- **Cost:** None.
