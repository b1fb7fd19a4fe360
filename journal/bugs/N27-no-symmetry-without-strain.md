# N27: a cell search could end in a LinAlgError

- **Found by** a model that was fixing the agent, through a test that failed on its machine.
- **How it showed:** `test_a_cell_that_does_not_fit_is_replaced` failed.
- **Cause:** With a strain of zero, one bit of rounding ruled out even the identity.
- **Fix:** The comparison allows for rounding.
- **Test:** `advice/analysis::a_cell_that_does_not_fit_is_replaced`, on a processor that rounds so.
- **Cost:** None.
