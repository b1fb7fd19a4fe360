# N2140: a closed shutter behind the beam monitor was called a stopped jet

**State.** Fixed. No release had it.

**Rank.** 1

**Found by.** A model that reviewed the second fix of [N668](N668-a-move-that-stops-the-jet-has-no-verdict.md).

**How it showed.** With a monitor upstream of a shutter that closes at a move, the verdict was a false "Worse: no jet".

**Cause.** That fix took any `monitor` above 0 for beam at the sample. A monitor only shows beam where it stands. An upgrade step asked
senders to send 0 behind a closed shutter, which left the default wrong.

**Fix.** Only the background shows that beam reached the sample, as in 0.6.0. Dark frames get "No hits since the move: no jet, or no beam" after a
second, and their calls stay undecided. A monitor that reads 0 still says "no beam".

**Cost.** In vacuum, with under 0.15 photons a pixel, a move that steers the jet out of the beam gets those words and no "worse".

**Not taken.** Neither was built or measured.

- A faint background that follows the monitor from shot to shot would prove beam. It shows nothing on a steady source or on empty frames, which is the case in question.
- Trusting a monitor once it has been seen to read 0. A shutter upstream does that too, and says nothing of one downstream.

**Test.** `tests/verdicts/test_stoppage.py::test_a_shutter_behind_the_monitor_that_closes_at_a_move_is_no_stopped_jet`. It replaces the test that asked for "worse" on the same frames.
