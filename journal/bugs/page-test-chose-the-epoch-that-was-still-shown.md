# A test of the page chose the epoch that was still shown

- **Found by** a run of the system tests on two cores.
- **How it showed:** `test_an_epoch_that_is_slow_to_come_shows_nothing_of_the_last_one` found the plots still there after it had chosen the older epoch.
- **Cause:** Most likely the page had not yet gone on to the newer epoch, so the plots were rightly those of the older. The test waited only for a number in the table. It failed once, and this was not traced.
- **Fix:** It waits until the panels name the newer epoch. Its assertions are the same.
- **Cost:** None.
