# N2800: a late stream split a JUNGFRAU's run when the gateway restarted

**State.** Fixed, except in the first seconds of an acquisition (see the end).

**Rank.** 2: frames are captured twice, but only after two faults. It was filed as 3, before anybody had seen the count.

**Found by.** A model, when `test_killing_any_process_mixes_no_shots_and_counts_none_twice` failed on two cores that unrelated work saturated. The rule is in 0.6.0 too.

**How it showed.** After the whole gateway was killed, one acquisition went on as a second run, which numbers its frames from the start of the acquisition. So it listed the first run's frames as missing.
In virtual time, with a stream that was 2 s later after the restart, 900 shots gave runs with 698 and 900 captured. No frame was lost or stored twice.

**Cause.** A restarted gateway carried on a run only if its first frame put the start of the acquisition within 1 s of the start that it had noted. It takes both from times of arrival,
so a stream that was a second later than at the start, or a second less late, looked like another acquisition. The rule is there for numbers that were set back, without a new id, while the gateway was down.

| Option | Verdict |
|---|---|
| Go by the id and the first number alone | Two acquisitions with the same numbers would share a run, and the second's frames would count under the first's settings. That is worse |
| A wider fixed limit | It joins short acquisitions, and some stream is always later still |
| Use the time before which the frame was not published | It covers a slow gateway, but not a receiver that is behind |
| **Note how long the acquisition has lasted, and allow half of that** | Chosen. The next acquisition cannot begin before this one's last frame, so half leaves the same margin for either mistake |

**Test.** `test_no_frame_is_captured_twice_if_the_stream_has_fallen_behind_while_the_gateway_was_down` in `tests/adapters/test_jungfrau_stream.py`, and
`test_a_restarted_gateway_carries_on_the_run_though_the_stream_is_later_or_earlier_than_it_was` in `test_jungfrau_acquisitions.py`. Both failed before. The test after the latter shows that a following acquisition still gets its own run.

**Cost.** One optional field in the gateway's note, which is now also written every 2 s during an acquisition. No frame waits for that write.

**What is left.** The run is still split if the stream's delay has changed by more than 1 s, and by more than half the time that the acquisition had lasted at the last note. Nothing in the headers tells that from a new acquisition with the same numbers.
