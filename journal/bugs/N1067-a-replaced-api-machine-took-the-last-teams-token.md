# N1067: A replaced API machine took the last teams token

**State.** Open.

**Found by.** A model that tested the fix of N1048.

**How it showed.** After `data` had changed, a new API machine got the credentials of an edge machine. They still had the first tokens,
which then steered.

**Cause.** Only API nodes noted and replaced tokens.

**Fix.** `up` does so on every machine that has them.

**Test.** `net/tokens::a_new_api_machine_gets_no_earlier_tokens_from_a_machine_without_an_api` fails without the fix. The finder's case was
run again on real processes.

**Cost.** None.

**Left.** A copy of the credentials that no `up` has ever used cannot know of a change of `data`. `experiment new` has no such gap.
`net/tokens::credentials_that_were_never_used_do_not_bring_back_the_first_teams_tokens` is an expected failure. Binding the first tokens to
the `data` that `init` writes was tried, and failed an existing test: the manual has the operator set `data` after `init`, so the first
team's tokens were replaced too. Left to try: a new API node asks its peers which tokens are in use.

**Rank.** 2
