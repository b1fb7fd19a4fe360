# N3156: a turn by hand was not seen while the agent was away

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** The agent was paused while a knob was turned and turned back. 140 frames counted under the old setting.

**Cause.** The getters were called only for an agent's reading, yet an unchanged stamp vouches for the time between two readings.

**Fix.** The gateway looks at the knobs 20 times a second, whoever asks. If it has not seen them for a second, because a getter
fails or the process stood still, every stamp changes.

**Test.** `adapters/source::a_stamp_vouches_only_for_time_in_which_the_knob_was_seen_at_rest`. The case
`hand_turn_unseen_while_agent_is_away` failed before, and passes unchanged.

**Cost.** A stall of the gateway of over a second opens a transition.
