# N493: with thousands of epochs, the best setting kept results stale

- **Found by** the model that fixed [N265](N265-ledgers-deposed-each-other.md).
- **How it showed:** With 2,000 short epochs, an open epoch that led was compared with 915 of them each second, which took up to a second.
- **Cause:** A comparison is skipped if the rival's lead lies within the narrowest limits that it could have. Those limits took in drift but not counting, which is nearly all the error of a short epoch.
- **Fix:** They take in both. The ledger then makes 25 comparisons in such a second, where it made 940. The answer is the same: in 25,344 random pairs, none of the 5,515 wins was skipped.
- **Test:** `ledger/many_epochs::the_comparisons_of_a_second_do_not_grow_with_the_epochs`. `verdicts/best` checks the answer against comparing every pair. On real processes with 3,000 epochs, results were fresh in 276 of 276 asks, and in all 272 after a ledger was restarted.
- **Cost:** None.
