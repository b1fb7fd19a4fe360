# N3881: an export replaced the user's own `report.html`

**State.** Fixed.

**Rank.** 3

**Found by.** A model that checked a promise of 0.6.0's manual by reading.

**How it showed.** `--out` could name any folder. A `report.html`, `manifest.json` or `tags.csv` that lay there was replaced.

**Cause.** A folder without a stamp was refused only if it had an `epochs.csv`.

**Fix.** It is refused if it has any file with a name that the export writes.

**Test.** `deploy/experiments::an_export_takes_no_folder_in_which_it_would_replace_the_users_own_file`.

**Cost.** None.
