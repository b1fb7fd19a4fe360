# N3993: an earlier experiment's export lost its results after a change of secret

**State.** Fixed before any release had it.

**Rank.** 3

**Found by.** A model that tested the fix of N712 on real processes, and had not written it.

**How it showed.** With an existing etcd, the export ended with status 0 and every epoch unpublished.

**Cause.** The store node that served the export believed only the present secret's signatures.

**Fix.** One that only serves a reader believes `earlier.secret` too. A running one does not, since that secret may have leaked.

**Test.** `control/etcd_harm::after_a_change_of_secret_its_entries_are_believed_only_for_reading`, and the finder's case.

**Cost.** None.

**Left.** Without `earlier.secret`, such an export still has no results, and does not say why.
