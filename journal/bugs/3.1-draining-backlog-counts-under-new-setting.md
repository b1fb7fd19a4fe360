# A draining backlog counted under the next setting

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** After a restart or a burst, 161 to 242 images that had waited in the detector lay in a steady epoch of a later setting.

**Cause.** Each series had a lateness of its own, which took its promptest image for punctual. It doubted that only for the one image at which the offset had fallen by 55 ms, and trusted those between. A reading without new frames was always punctual, so it could end the transition.

**Fix.** `dectris/lateness.py` keeps one view of the stream, with bounds on when each series began. The bounds meet only once images keep the pace of their timestamps. `dectris/count.py` holds the count back meanwhile. `Series.behind_s` tells the agent that the stream is still behind, also between images.

Three attempts failed, each on a test that is kept. Taking the last image before a quiet stream for punctual trusted a whole series that a stall had held back. Judging the pace by the sum over all series let the end of a burst cancel the drain after it. Dividing the window by the number of images hid a single old one.

A fourth failed on the case itself. After a restart the backlog was of unknown age, so it opened a transition in which nobody could steer. The agent bounds it by the last frame that it has counted, unless the gateway has misjudged that one.

**Test.** `tests/adapters/test_dectris_lateness.py`.

**Cost.** A series' first counts come after 0.8 s. After a backlog of unknown depth, results are stale for 3 s more. `Series` has a new field. A drain of under 2.5% of the frame rate (1% after a backlog that was seen) still passes for punctual: see 3.18.

## Seen once more

**How it showed.** On a busy machine the case's `--burst` put 529 frames under the wrong setting in one run of five. With short stalls planted in its
link, and the link's times recorded, one run of two put 631 there. A replay of those times through `Lateness` alone showed the same.

**Cause.** The pace was tested 20 times a second, and one pass ended the doubt. A link that loses its spare tenth in stalls passes by chance. A stall of
0.3 s made that easy: it was taken for a quiet stream, which cut the window from 3 s to 0.8 s. It also lifted the offsets above the promptest, so
the drain that followed refuted nothing.

**Fix.** The pace counts only once it has been kept for as long as it was missed, 15 s at most. It is kept while the offsets come back to one level and
never get below it. When they do, the time at that level counts as missed. A stall no longer shortens the window. Of 150 simulated bursts on stalling
links, 88 were believed wrongly before, and none now.

A first attempt left the time at a refuted level to the stream's credit: 10 of 30 links with many small stalls still passed. Never believing a series that
follows a backlog was rejected, since after a mere pause of the gateway the whole next series would be stale.

**Tests.** `test_a_backlog_that_keeps_the_pace_for_a_while_never_counts_under_the_next_setting` and
`test_a_backlog_that_wanders_on_a_link_with_nothing_to_spare_is_never_believed`.

**Cost.** After a slow drain of unknown depth, results are stale for up to 15 s, where they were for 3 s.

**What is left** is 3.18: a link that keeps the pace from the first image that a gateway sees, or for all of that time.
