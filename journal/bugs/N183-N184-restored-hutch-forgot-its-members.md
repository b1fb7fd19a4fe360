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

**Every edge node of the backup retired.** The archive then dialled none of them, and gave nothing back. While no listed edge node answers, it now asks the retired ones, and
treats one that calls itself active as any other. The hutch so gets its witness, and settles the list as above. The test is
`test_the_archive_finds_a_hutch_whose_edge_nodes_were_all_replaced_after_the_backup`. On real processes, all 3,968 hits were archived and exported. While the link is down, the archive dials those addresses too.

**What is left.** A change whose note had not reached the archive is not recalled.
