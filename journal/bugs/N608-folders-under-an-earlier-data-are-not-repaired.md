# N608: Folders under an earlier `data` or name are not repaired

**State.** Open only for a `data` that 0.5.0 left far away.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** After `data` was changed or a node renamed, earlier experiments were not repaired, counted or handed over, and `retire`
called the node safe.

**Cause.** A node looked for them under its present name, below the present `data`.

**Fix.** Nodes note each `data` with the credentials, where the shipped service may write, and link the earlier experiments below the new
one. Release 0.5.0 noted nothing, so `retire` also looks beside the cluster file, and at every path that differs from `data` in one part,
such as another disk or proposal. It waits, and names the folder, if it
finds records of the node that it cannot hand over. It does so for an earlier name too.

**Test.** In `members/earlier_experiments`, `an_experiment_under_an_earlier_data_folder_is_handed_over` and
`a_node_is_not_retired_with_records_under_a_data_folder_that_nothing_has_noted` fail without the fix. N1093's case, without its link, passes
on real processes.
On real processes, with the note removed, `retire` called a node safe after a move to another proposal, and now waits.

**Cost.** Such experiments are now scrubbed and repaired, which takes disk time and room. Delete one on every machine together.

**Second fix.** A renamed node now looks after the folders of the node that had its address, unless a present node has that name. So they are scrubbed, counted and copied.
`an_experiment_under_a_nodes_earlier_name_is_repaired` was an expected failure that no fix could have passed, since it also asked for the frames of the two disks that it had destroyed. It now asks for all that the renamed node holds.

**Left.** A `data` that 0.5.0 left somewhere else is named by nothing on the machine, so `retire`
still says which folders it covered. `a_data_folder_that_nothing_has_noted_is_found_further_away` fails without the wider search, and is an
expected failure where two parts differ. Nor is a folder found in which `up` never ran, since it has no kept cluster file. Only a walk of
every mounted file system could find all, which was not built: it has no bound on a facility's storage.
Linking what is only found nearby was dropped: in a rolling upgrade, repair would give the nodes of
0.5.0 new folders, which would then hide their own.

**Third fix.** A renamed node now takes copies of those experiments under its earlier name, even on an empty disk.
`a_renamed_node_takes_copies_of_an_earlier_experiment` was an expected failure. It now also loses the whole experiment's folder.
