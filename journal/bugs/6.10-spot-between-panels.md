# 6.10: a spot between two panels lay on the last one

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** The stream named a panel of another module, with a wrong 1/d. The indexer got the same vector.
- **Cause:** `panel_of` gave -1 where no panel is, and its callers used that as an index.
- **Fix:** It gives the nearest panel.
- **Test:** `science/exported_geometry::a_spot_between_two_panels_belongs_to_the_nearer`.
- **Cost:** Ledgers screen such rare peaks with their true vector, so a recount of an old run may differ by a frame that was on the edge of a screen.
