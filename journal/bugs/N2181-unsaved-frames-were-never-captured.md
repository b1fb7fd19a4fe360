# N2181: frames that waited for a saved one were never reported

**State.** Fixed. No release had it.

**Found by.** A model that tested the fix of [N626](N626-counter-that-reads-high.md).

**How it showed.** Frames stayed out of `captured` and `missing` in three cases.

- Nothing of a series was saved, and the series did not end. Its frames stayed out for as long as it lasted.
- Its counter then rested, and the agent was replaced. The alarm was gone too, so nothing told of those frames.
- The lanes died after some saved frames, and the agent was replaced later. The new agent dated the last saved frame by when it found it. So `captured` stood still for as long
  as the lanes had been dead, and stayed that far behind, with no alarm.

**Cause.** That fix let a steady epoch wait for a saved frame without any limit, and deleted the transition for a rising counter that is far ahead of the saved frames.
Its alarm needed a rise of the counter that the agent itself had seen.

**Fix.** One figure says how long the steady epoch has waited in vain for a saved frame (`Counting._stuck_s`). After 3 s it raises the alarm. After 60 s the waiting frames go to a transition,
where they are listed as missing, and a steady epoch follows at once. Frames that a gateway says it still holds go on waiting.

**Why a minute.** Lanes that come back sooner cost no frame its setting, and a shift without any lane makes at most 1,440 epochs. The 1.5 s that apply to a lost tail would split the epoch at every pulse train.

**Test.** `tests/control/test_before_a_saved_frame.py`: `frames_of_a_series_that_never_ends_raise_an_alarm_and_get_a_transition_after_a_minute` and
`a_new_agent_goes_on_counting_although_the_last_saved_frame_is_old`. Both were seen failing.

**Cost.** While no lane saves anything, the epoch's number changes once a minute, and the alarm pauses for 3 s each time. The frames' path is untouched.

**Rank.** 2
