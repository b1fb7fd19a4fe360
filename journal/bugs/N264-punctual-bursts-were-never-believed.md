# N264: punctual DECTRIS bursts were never believed

- **Found by** a model that tested the connectors, as a lead. It was shown on simulated links.
- **How it showed:** One series had a burst of 50 images at 1 kHz each second, on a link that carried 500 a second. It was never taken for punctual.
- **Cause:** The pace was judged within the last burst, which the link draws out.
- **Fix:** A series is punctual if the stream was quiet, its timestamps show a break too, and the next image is as prompt as its promptest. A backlog would have left no such break.
- **Test:** `test_punctual_bursts_that_the_link_draws_out_are_believed` and `test_bursts_that_were_held_up_are_never_dated_late` in `tests/adapters/test_dectris_lateness.py`.
- **Cost:** None.
