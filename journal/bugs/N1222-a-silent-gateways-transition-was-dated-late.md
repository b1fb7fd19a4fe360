# N1222: the transition of a silent gateway was dated 2 s late

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** Transitions across an outage of the gateway had clock times 2.0 s late.

**Cause.** The transition begins once the knobs have been silent for 2 s. It was dated as if the counter, which the same gateway serves, had just been read.

**Fix.** It is dated from the counter's last answer.

**Test.** `control/dating::the_transition_of_a_silent_gateway_is_dated_from_its_last_answer`, which failed first. In one run on real processes,
the final date was right even without the fix: an error of over 2 s is corrected when the counter returns.

**Cost.** None.

**Rank.** 3
