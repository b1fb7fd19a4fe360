# N1048: A folder that was copied again kept the last teams tokens

**State.** Fixed.

**Found by.** A model that tested the fix of N713.

**How it showed.** `init` ran on a machine without an API node. The operator changed `data` there, and repeated the `rsync` that `init` had
printed. The last team's token still moved motors.

**Cause.** The fix of N713 kept a label beside the tokens, and a copy could replace either without the other.

**Fix.** The label is gone. Each machine lists the digest of every token that it has had, with its experiment, in a file that `init` does
not make. A token serves only that experiment.

**Test.** `net/tokens::a_copy_of_the_first_credentials_never_lets_the_last_team_back_in` fails without the fix, also for a new experiment's
name. The finder's case passes on real processes.

**Cost.** None.

**Rank.** 1
