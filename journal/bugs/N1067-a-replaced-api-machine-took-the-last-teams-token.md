# N1067: A replaced API machine took the last teams token

**State.** Fixed.

**Found by.** A model that tested the fix of N1048.

**How it showed.** After `data` had changed, a new API machine got the credentials of an edge machine. They still had the first tokens,
which then steered.

**Cause.** Only API nodes noted and replaced tokens.

**Fix.** `up` does so on every machine that has them.

**Test.** `net/tokens::a_new_api_machine_gets_no_earlier_tokens_from_a_machine_without_an_api` fails without the fix. The finder's case was
run again on real processes.

**Cost.** A copy of the credentials that no `up` has ever used still cannot know of a change of `data`. `experiment new` has no such gap.

**Rank.** 2
