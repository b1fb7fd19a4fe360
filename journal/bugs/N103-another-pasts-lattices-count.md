# N103: another past's lattices counted in this one

**Found by.** A model, on real processes.

**How it showed.** An epoch is indexed again, a backup is put back with the archive away, and the epoch is indexed again with another
cell. When the archive returned, it went from 0 to 43 of 43 indexed, with lattices that are not of its cell.

**Cause.** An outcome names only its version, and both pasts had a version 1. Only runs leapt after a restore.

**Fix.** An epoch from before a start without the archive is indexed again only once the agent has read all that the archive holds of the
witness. Its next version then lies above the highest that another past has used. The versions between are stored, and never indexed with.

**Test.** `tests/control/test_other_pasts_versions.py`. The original script stops at the refusal. A copy that asks again once the archive
is back gets version 2, and 0 of 44 indexed.

**Cost.** After a cold start without the archive, `reindex` of the earlier epochs is rejected until every archive node has answered the active agent.

**Considered.** Five bits leave no room for a leap. Indexing again by itself when the other past turns up would show the wrong figures meanwhile.
