# N1885: "Nothing is merged" stood below the merged figures

**State.** Fixed.

**Found by.** A model that tried a lead on real processes.

**How it showed.** With the only broker dead, `quality --mtz` showed the figures of 204 crystals, and ended with "Nothing is merged". Its
exit status of 1 was right, and so were the figures.

**Cause.** The ledger keeps figures, but no file. The client passed on the headline of the question for a file.

**Fix.** The client says that there is no MTZ file, and why.

**Test.** `ledger/merge_plans::without_a_broker_a_client_is_not_told_that_nothing_is_merged` fails without the fix.

**Cost.** None.

**Rank.** 3
