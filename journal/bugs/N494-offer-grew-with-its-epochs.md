# N494: an offer grew with the epochs that it reached

- **Found by** a model that tested the core on real processes, as part of [N200](N200-results-outgrew-a-commit.md).
- **How it showed:** After 3,200 short series with an open offer, each result had 11.9 kB. From about 11,000 epochs the offer would be too large to send as a command, and near 100,000 for a commit.
- **Cause:** `offer.epochs` listed every epoch, and every result repeats the offer.
- **Fix:** It lists the newest 1,000. Older ones are given as `stretches`, which the agent expands.
- **Test:** `advice/reach::an_offer_does_not_grow_with_the_epochs_that_it_reaches` and `control/corrections::an_offer_with_stretches_reaches_all_that_have_the_fault_and_no_other`.
  On real processes, an offer with a stretch was accepted and corrected all 1,623 epochs.
- **Cost:** `Reindex` has a new field, which is absent up to 1,000 epochs. A program that sends the offer as it is needs no change. One that reads `offer.epochs` sees only the newest 1,000.
  An offer reaches at most 20,000 steady epochs and 200 stretches, so that the agent's commit fits. Older ones must be named to `reindex`.
