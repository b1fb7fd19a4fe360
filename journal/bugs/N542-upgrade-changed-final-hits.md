# N542: an upgrade changed the hits of a final epoch

- **Found by** a model that reviewed the fixes of N352 and N491, which caused it.
- **How it showed:** `audit` failed on a sound folder of the release before, with 49 hits published as final and 59 stored. Once the cluster ran, the final epoch opened again, and with its ledger's disk lost a published count fell.
- **Cause:** Screening is a function of the stored row, and that function had changed, as in N63. No bit of a row's flags was left to say so.
- **Fix:** Each epoch names its rules, in `screening`. One that is stored without it is screened as before those fixes, by ledgers, workers, `audit` and `export`.
  Later epochs take the rules of the one before, since a verdict would otherwise put the change of rules down to a move.
- **Test:** In `science/screens`: `an_epoch_that_was_stored_before_the_rules_changed_keeps_its_hits`, whose counts are those of the code before the fixes, and `an_experiment_that_began_before_the_rules_changed_keeps_them_across_a_move`. The case passes on real processes.
- **Cost:** The epochs of new experiments have one more field. An experiment that began before the upgrade gets the fixes of N352 and N491 only with `beamloop experiment new`.
