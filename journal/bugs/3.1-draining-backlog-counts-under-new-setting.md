# A draining backlog counted under the next setting

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** After a restart or a burst, 161 to 242 images that had waited in the detector lay in a steady epoch of a later setting.

**Cause.** Each series had a lateness of its own, which took its promptest image for punctual. It doubted that only for the one image at which the offset had fallen by 55 ms, and trusted those between. A reading without new frames was always punctual, so it could end the transition.

**Fix.** `dectris/lateness.py` keeps one view of the stream, with bounds on when each series began. The bounds meet only once images keep the pace of their timestamps. `dectris/count.py` holds the count back meanwhile. `Series.behind_s` tells the agent that the stream is still behind, also between images.

Three attempts failed, each on a test that is kept. Taking the last image before a quiet stream for punctual trusted a whole series that a stall had held back. Judging the pace by the sum over all series let the end of a burst cancel the drain after it. Dividing the window by the number of images hid a single old one.

A fourth failed on the case itself. After a restart the backlog was of unknown age, so it opened a transition in which nobody could steer. The agent bounds it by the last frame that it has counted, unless the gateway has misjudged that one.

**Test.** `tests/adapters/test_dectris_lateness.py`.

**Cost.** A series' first counts come after 0.8 s. After a backlog of unknown depth, results are stale for 3 s more. `Series` has a new field. A drain of under 2.5% of the frame rate (1% after a backlog that was seen) still passes for punctual: see 3.18.

**Seen once more.** On a busy machine the case's `--burst` put 529 frames under the wrong setting in one run of five. More images were waiting than its link should
have left, so that link had most likely slowed to the frame rate for 3 s, which is the gap of 3.18. That run's arrivals were not recorded. Never believing
the pace of a series that follows a backlog was rejected: after a mere pause of the gateway, the whole next series would be stale. A stream with
`series_date` carries the backlog's lateness over to that series (N51).
