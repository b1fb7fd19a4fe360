# N3555: editing the cluster file failed without a last newline, and dropped comments

**State.** Fixed. N3191's fix caused it.

**Found by.** A model that tested the fixes of others.

**How it showed.** On real processes, `experiment new` after `cluster add` was refused with a TOML error. A removed or changed node took the
comment above the next table with it.

**Cause.** tomlkit appends without a newline, and counts such a comment to the table before it.

**Fix.** The text gets its newline first, and those comments are put back.

**Test.** `members/rules::an_edit_keeps_the_comments_between_nodes_and_needs_no_last_newline`. The finder's script passes.

**Cost.** None.
