# One vocabulary in the code

**The problem.** An earlier rename changed class names only. `accounts` held a `LedgerState`, `tally` an `EpochJoin`, and "book"
appeared about 1,950 times, for two different things. A reader needed two vocabularies.

**What was done.** [One script](tools/rename.py) renamed variables, comments and test files in one commit, before any other work began.

| Before | Now |
|---|---|
| `book`, `books` in the ledger | `epoch_entries`, `entries_by_epoch` |
| `book`, `SeriesBook` in the gateways | `register`, `SeriesRegister` |
| `tally` for an `EpochJoin` | `join`. A slice's counts are still a tally |
| `accounts`, `shelf`, `desk` | `ledger_state`, `checkpoint_files`, `query_server` |
| `floor` | `high_water` in the ledger, `min_term` for leases, `highest_used_run` and `used_up_to` for runs |
| `permit` | `trial_lock` for trials, `confirm_leadership` before a motor is told anything |
| `witness`, `pledge` | `control_log`, `expiry_record` |
| `vouch` | `confirm` in the control plane, `accept_single_copy` in the ledger, `advertise` in storage |

**What was not renamed.** Stored and public names stay, without aliases. So eight fields keep their old encoded name through
`msgspec.field(name=...)`. A dump of every struct's tag and encoded field names, taken before and after, found those eight, and showed
no other difference. `stay`, `glimpse` and `upset` are public in Python, HTTP or the cluster file. Renaming them only inside the code
would have brought two vocabularies back, so they stay too.

**What failed.** Plain `entries` was the first choice for `book`, but most functions that take a book already have a table of that name.
Replacing "book" by "epoch" in comments gave sentences such as "the epochs whose epochs", which were rewritten one by one.
