# N471: a viewer took a lasting delay for the drift of clocks

- **Found by** a model that read the code, after another had seen a client on an overloaded machine turn stale late. That run was not reproduced, and may have been its recorder's, as in 3.30.
- **How it showed:** Only in a unit test. A viewer that stayed 0.9 s behind its stream understated ages by 1 ms more each second.
- **Cause:** The allowance for drift had no limit. The API also read its clock after working out the age, so a pause between the two was lost.
- **Fix:** The Python client and the page open the stream again once the allowance has added up to 20 ms. The API reads its clock first.
- **Test:** `test_a_viewer_that_stays_behind_its_stream_never_takes_that_for_the_drift_of_clocks` in `tests/api/test_feed.py`.
- **Cost:** A viewer that is over 20 ms away, or behind, connects again every 20 s. Up to 20 ms of such a delay can still be left out of an age.
- **What is left:** Those 20 ms. On one stream they look the same as drift, and without the allowance ages would grow for ever. `test_no_part_of_a_lasting_delay_is_left_out_of_an_age` is an expected failure.
