"""Plans that have found a breach, by the name that `--plan` takes. They are for SQLite, and need 20 s."""

EDGES = "edge0+edge1+edge2"
AGENTS = "agent0+agent1"
READERS = "ledger0+ledger1+api0+api1"

CASES = {
    # Finished epochs must not come back in the version that an old disk holds.
    "old-store": f"4:wipe:store0+{AGENTS}+{READERS}:0.1,14:rollback:store0+{AGENTS}+{READERS}:0.1",
    # Remote coverage must not fall when no running process remembers what was shown.
    "lost-store": f"2:kill:worker0+worker1:14,9:wipe:store0:0.1,9:kill:{READERS}:0.1",
    # A watermark that was shown must outlive the store's disk and the edge nodes' memory together.
    "lost-watermark": ",".join(
        f"{at_s}:kill:{EDGES}+{AGENTS}:0.1,{at_s}:wipe:store0:0.1" for at_s in (4, 12)
    ),
}
