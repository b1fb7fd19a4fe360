# N3191: `experiment new` edited the metadata and started nothing

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** With a key `experiment` under `[metadata]`, the command reported success. The next team got the last one's hits
and tokens.

**Cause.** The file was edited by patterns, which know nothing of tables or strings. The list of nodes was edited in the same way.
N30 had dismissed this lead before `[metadata]` existed.

**Fix.** One function, `write_nodes`, edits the file with tomlkit. It reads the new text back, and replaces the file only if that
says exactly what was meant. Both patterns are gone.

**Test.** `deploy/experiments::a_new_experiment_leaves_metadata_that_looks_like_its_keys_alone`. The case
`next_experiment_edits_the_metadata_instead` failed before, and passes unchanged.

**Cost.** One more dependency. An edited file gets Unix line ends.
