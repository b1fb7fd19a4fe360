# N1067: A replaced API machine took the last teams token

**State.** Fixed.

**Found by.** A model that tested the fix of N1048.

**How it showed.** After `data` had changed, a new API machine got the credentials of an edge machine. They still had the first tokens,
which then steered.

**Cause.** Only API nodes noted and replaced tokens.

**First fix.** `up` did so on every machine that had them. But a copy of the credentials that no `up` had ever used could not know of a change of `data`, and took its
tokens for the present experiment's. Binding the first tokens to the `data` that `init` writes was tried then, and dropped because a test wanted them kept when the operator sets `data` after `init`.

**Fix.** No token is adopted any more. Tokens always follow from the hutch's secret and the cluster file, and `up` and the API write them over whatever the files hold.
That deleted `tokens.uses`, `tokens.noted` and `tokens.experiment`, and the rules about them.

`init` still writes tokens, those of the default `data`, because scripts read them before the first `up`. An operator could replace a leaked token by editing its file, which
would now bring the leaked one back. An edited token cannot be told from an earlier team's, so `token_generation` in the cluster file takes that job over.

**Test.** `net/tokens::credentials_that_were_never_used_do_not_bring_back_the_first_teams_tokens` was an expected failure.

**Cost.** The tokens of a cluster's first experiment change once, at the upgrade. They also change at the first `up` if `data` was set after `init`. `up` says so.

**Rank.** 2
