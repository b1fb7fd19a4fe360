# N3048: some system tests fail on few or shared cores

**State.** Partly fixed.

**Found by.** Models, in test runs.

**How it showed.** See [the tiers of tests](../test-tiers.md) and [8.4c](8.4c-large-commits-time-out.md).

**Cause.** There are several.

| Test | Cause | State |
|---|---|---|
| `api/manual`, a scan | A stall failed the trigger: [N3944](N3944-a-stall-at-the-end-of-a-trigger-failed-the-scan.md) | Fixed |
| `api/manual`, indexing again | It has 60 s, which two cores do not always meet | Open |
| `api/quality_system` | Frames flow until the merge has caught up, so a slow merge has ever more to do | Open |
| `api/dashboard_commands` | After a stall of 0.5 s the agent cannot vouch for the knobs, and rightly opens an epoch that the test does not expect | Open |
| etcd's quota | One stall of 0.4 s among 160 commits fails it | Open |

**Fix.** Only the first was a fault of the product. The others were not worked on.

**Test.** That of N3944. The open ones depend on the machine, so they have no expected failure.

**Cost.** None.
