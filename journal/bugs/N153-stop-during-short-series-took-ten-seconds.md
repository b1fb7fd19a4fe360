# A gateway that kept up with short series took up to 10 s to stop

**Found by.** The test of 3.28, once an unrelated change had shifted the random numbers of its world. Five of 16 seeds took over a second.

**Cause.** Each receiver judged the pace from its own share alone. That share of a short series can be too small, or missing, and the doubt then lasts.

**Fix.** The book, which sees every share, tells a receiver how late its latest image can have been. Either word that it is punctual is enough. All 16
seeds now take 0.36 s. Being wary only after a backlog that was seen was tried first, and left four of them over a second.

**Test.** `test_a_gateway_that_keeps_up_with_short_series_stops_at_once` in `tests/adapters/test_dectris_lateness.py`, which now has three seeds.

**Cost.** One more field in the book's answer.
