# A hutch that was put back forgot the later changes of its nodes

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** Two edge nodes were retired after a backup. With the backup put back, the hutch used them again and the
archive never pulled from them: 487 of 487 new hits were on no archive node, with no alarm (N183). With both archive nodes
replaced after the backup, an export lacked 1,054 of 1,517 hits (N184).

**Cause.** Only the hutch's folders gave the hutch its list of members. It does not take the archive's word, on purpose.

**Fix.** The agents note the list in the witness, which the hutch signs and the archive gives back. An agent that finds a later
list there takes its archive nodes, and gives its own edge nodes entries that outrank the archive's. See
`control/members/witnessed.py`. Taking the later list whole was rejected: it would hide the frames that the retired edge nodes
have acknowledged since the restore.

**Test.** `tests/members/test_backups.py`.

**Cost.** One small witness batch per agent and stage of a change. The list is settled about 15 s after the witness is back.

**What is left.** If every edge node of the backup was retired afterwards, the archive dials none of them and gives nothing
back. It raises the alarm `link:`. A change whose note had not reached the archive is not recalled either.
