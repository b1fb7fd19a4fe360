# N27: a cell search could end in a LinAlgError

- **Found by** two models, apart from each other: one that was fixing the agent, through a test that failed on its machine, and one that tested the core.
- **How it showed:** `test_a_cell_that_does_not_fit_is_replaced` failed. `conventional_cell(basis, 0.0)` failed for 525 of 2,000 random bases.
- **Cause:** With a strain of zero, one bit of rounding ruled out even the identity.
- **Fix:** The comparison allows for rounding.
- **Test:** `science/cell_search::a_basis_that_may_not_be_strained_is_its_own_triclinic_cell`. It takes 300 bases, so it does not depend on how one of them rounds.
- **Cost:** None.
