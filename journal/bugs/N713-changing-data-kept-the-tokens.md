# N713: changing data kept the tokens

**State.** Fixed.

**Found by.** A model that gathered the known bugs by reading.

**How it shows.** After `data` was changed, the last team could still steer.

**Cause.** Tokens went by the experiment's name alone.

**Fix.** They follow from its folder, and `tokens.data` notes whose they are.

**Test.** `test_a_change_of_data_gives_every_machine_the_same_new_tokens` in `tests/net/test_tokens.py`. It was not shown on real processes.

**Cost and limits.** An API node must have started once with this build before the change. `experiment new` gives other tokens than 0.5.0's
does, so finish an upgrade first.
