# N2020: a ledger's takeover stalled the merge of many epochs

**State.** Fixed.

**Found by.** A model that ran release 0.6.0 for 50 minutes, with a move a second.

**How it showed.** With 1,400 epochs, no crystal was merged for over 90 s after the leading ledger was killed. The state stayed `working`.

**Cause.** A new ledger gave every window a new stamp. The broker listed them all again, and scanned every epoch after each.

**Fix.** Windows, epochs and blocks of epochs have digests of their content, which all ledgers agree on. See [merging-by-digests.md](../merging-by-digests.md).

**Test.** `refine/merging_centre::a_new_ledger_makes_the_broker_list_no_window_again` and `epochs_that_the_archive_lacks_hold_up_no_others_and_merged_ones_are_closed`.

**Cost.** One more pass over a page each time that it is written, and 8 bytes a window.

**Rank.** 2
