# N1008: an upgrade with a new `data` kept the tokens

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N713.

**How it shows.** An operator installed this build over 0.5.0 and changed `data` in the same stop. The last team could still steer.

**Cause.** Tokens without `tokens.data`, which 0.5.0 never wrote, were taken for those of the present `data`.

**Fix.** They are kept only if an API node of this machine has served the present experiment, which its spare stamp shows. `init` writes a blank
`tokens.data`, so new credentials keep their tokens at their first start.

**Test.** `test_an_upgrade_keeps_the_tokens_only_with_the_data_that_they_served` in `tests/net/test_tokens.py`.

**Cost and limits.** An API node that starts with an empty folder and credentials of 0.5.0 replaces its machine's tokens, and logs that.
