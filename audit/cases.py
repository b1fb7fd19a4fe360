"""Plans by the name that `--plan` takes, each with the options that it needs."""

from audit.tunes import ALONE, ENDINGS

EDGES = "edge0+edge1+edge2"
ARCHIVES = "archive0+archive1+archive2"
AGENTS = "agent0+agent1"
READERS = "ledger0+ledger1+api0+api1"
SHORT = {"seconds": 20, "no_retune": True}
SCENES = {"plan": "", "seconds": 60, "scenes": [], "lag_s": 0.6, "rate_hz": 400, "unseen_ends": True}
BOTH_COPIES = {"plan": f"1:kill:{ARCHIVES}:12,9:wipe:edge0+edge1:0.5", "seconds": 20, "beyond": True}
NARROW = {
    "seconds": 30,
    "rate_hz": 400,
    "lane_mb": 8,
    "raw_lane": True,
    "no_retune": True,
    "expect": "single copies",
}

# Plans that have found a breach.
CASES = {
    # Finished epochs must not come back in the version that an old disk holds.
    "old-store": SHORT
    | {"plan": f"4:wipe:store0+{AGENTS}+{READERS}:0.1,14:rollback:store0+{AGENTS}+{READERS}:0.1"},
    # Remote coverage must not fall when no running process remembers what was shown.
    "lost-store": SHORT | {"plan": f"2:kill:worker0+worker1:14,9:wipe:store0:0.1,9:kill:{READERS}:0.1"},
    # A watermark that was shown must outlive the store's disk and the edge nodes' memory together.
    "lost-watermark": SHORT
    | {"plan": ",".join(f"{at_s}:kill:{EDGES}+{AGENTS}:0.1,{at_s}:wipe:store0:0.1" for at_s in (4, 12))},
    # Epochs that opened while no ledger ran must not be published newest first, with holes before them.
    "unseen-epochs": {
        "plan": f"2:kill:ledger0+ledger1:12,11:kill:{EDGES}:4,20:pause:ledger0+ledger1:10,28:kill:{EDGES}:3",
        "seconds": 34,
        "meddle": True,
    },
    # A turn by hand must be warned of, also in the middle of another change.
    "meddling": {"plan": "", "seconds": 40, "meddle": True},
    # A short gap in the readings must not let a later move explain the stamp of a nudge.
    "short-gap": SCENES
    | {
        "scenes": [
            *(f"{veil}/0.21/0.01=valve-nudge/0.175=turn" for veil in ("pause:agent", "freeze", "restart")),
            "restart/0.2/0.01=valve-nudge/0.05=step",
            "pause:agent/0.09/0=valve-nudge/0.175=turn",
        ]
    },
    # The same with a move that follows the nudge more closely.
    "shorter-gap": SCENES
    | {
        "scenes": [
            *(f"{veil}/0.17/0.02=valve-nudge/0.105=turn" for veil in ("pause:agent", "freeze", "restart")),
            "restart/0.15/0.01=valve-nudge/0.05=step",
        ],
    },
    # An order must not be given again when its agent and the gateway have both forgotten it.
    "forgotten-order": {"plan": "", "seconds": 40, "no_retune": True, "strike": ["kill", "pause", "none"]},
    # Hits hang or kill an indexer that is slow to start. No other hit may be failed for it.
    "poison": {
        "plan": "4:kill:worker0:2,8:pause:worker1:4,12:kill:broker0+ledger0:1,18:pause:broker1:3",
        "seconds": 25,
        "rate_hz": 400,
        "poison": True,
        "expect": "failures",
    },
    # A destroyed hit must be listed although a blank of its number is left, and a destroyed outcome redone.
    "hidden-hit": BOTH_COPIES | {"contradict": 0.2},
}

# Plans for promises that random faults do not reach.
CASES |= {
    # The length of transitions is judged only without faults.
    "calm": {"plan": "", "seconds": 40},
    # The valve moves by hand close to other events, while the agent sees badly.
    "scenes": SCENES | {"seconds": 90},
    # A mask or threshold is slow to load or to commit, while other commands race it.
    "slow-load": SCENES
    | {
        "scenes": [
            "slow/0.8/0.01=mask",
            "slow/2/0.01=mask/0.3=step/0.3=retune/0.3=person",
            "slow/1/0.01=mask/0=step/0=unmask",
            "pause:edge1/0.6/0.01=unmask",
            "pause:edge1/3/0.01=retune",
            "pause:edge/0.6/0.01=retune",
            "slow/0.5/0.01=mask/0.4=pause:store",
        ],
        "expect": "slow loads",
    },
    # Stops, knobs and new runs end the epoch while a mask loads.
    "crossed-load": SCENES
    | {
        "scenes": [
            *(f"slow/1.2/0.01=mask/0.3={event}" for event in ("halt", "turn", "valve-nudge", "arm")),
            "slow/2/0.01=mask/0.3=drive/0=halt",
            "slow/0.5/0.01=mask/0.49=halt",
            "slow/1.2/0.01=mask/0.2=halt/0.3=unmask",
            "pause:edge1/0.8/0.01=unmask/0.2=halt",
        ]
    },
    # Nodes fail while a mask loads, or just as it has loaded.
    "failing-load": SCENES
    | {
        "scenes": [
            *(
                f"slow/1.5/0.01=mask/{gap_s}={fault}"
                for fault in ("kill:agent0", "kill:agent1", "pause:agent", "kill:store", "kill:edge1")
                for gap_s in (0.3, 1.5)
            ),
            "slow/1.5/0.01=mask/0.3=wipe:store/0=kill:agent",
            "slow/1.5/0.01=mask/0.3=kill:edge",
            "slow/1.5/0.01=mask/0.3=halt/0.02=kill:agent",
            "pause:edge1/1/0.01=unmask/0.2=kill:agent",
        ],
        "seconds": 90,
    },
    # A knob is started by hand and a stop is sent, while the gateway is silent.
    "silent-stop": SCENES
    | {
        "scenes": [
            *(
                f"{veil}/{script}"
                for veil in ("freeze", "restart")
                for script in ("0.5/0.27=drive/0.01=halt", "1.5/0.05=drive/0.5=halt", "2.6/1=drive/0.95=halt")
            ),
            "restart/1/0.3=halt/0.2=drive",
            "restart/1/0.1=drive/0.2=halt/0.2=kill:agent0",
            "restart/1/0.1=drive/0.2=halt/0.2=kill:agent1",
        ],
        "expect": "blind stops",
    },
    # The gateway restarts as a stop arrives. The knob has halted, or it runs on.
    "forgotten-stop": SCENES
    | {
        "scenes": ["none/0.5/0=coast/0.3=halt", "none/0.5/0=drive/0.3=halt"],
        "strike": ["kill", "pause", "none"],
        "expect": "repeated stops",
    },
    # A person sets a knob and confirms, among racing commands and stops, while agents and the store fail.
    "manual": {
        "plan": f"5:kill:{AGENTS}:0.1,13:pause:agent0:2,18:pause:agent1:2,24:wipe:store0+{AGENTS}:0.1",
        "seconds": 40,
        "manual": True,
        "lag_s": 0.6,
    },
    # Two edge disks go at once, before the archive has their newest batches.
    "both-copies": BOTH_COPIES,
    # Many of the destroyed hits are saved again, before, during and after the ledger's search for them.
    "saved-again": BOTH_COPIES | {"repeat": 0.6},
    # Frames lengthen the last transition of each run after it has closed, also while nobody reads the counter.
    "unseen-ends": {
        "plan": f"6:kill:{AGENTS}:6,18:wipe:store0+ledger0+ledger1:0.1,26:pause:{AGENTS}:6",
        "seconds": 40,
        "unseen_ends": True,
    },
    # Nothing can be trimmed, so every edge disk fills. Lanes that reduce outwait that, and the raw one gives blocks up.
    "full-disks": {
        "plan": f"0:kill:{ARCHIVES}:22,16:kill:edge1:1",
        "seconds": 35,
        "edge_gib": 0.03,
        "raw_lane": True,
        "lane_mb": 8,  # A raw lane is given its records back, and would otherwise outwait the trouble too.
        "expect": "refusals",
    },
    # The same with lanes that all reduce. They must keep their records until the disks have room.
    "full-disks-outwaited": {
        "plan": f"0:kill:{ARCHIVES}:22,16:kill:edge1:1",
        "seconds": 35,
        "edge_gib": 0.03,
        "expect": "full disks",
    },
    # Five times the pixels that the network carries. The lanes soon have to rely on the first copies.
    "narrow-network": NARROW | {"plan": f"2:narrow:{EDGES}:25", "export_at_s": 18},
    # The same, while the busiest node is killed, and the next is paused.
    "failing-in-a-surge": NARROW | {"plan": f"2:narrow:{EDGES}:25,12:kill:edge0:1,20:pause:edge1:3"},
    # The only copies of many pixels are destroyed. None of them was acknowledged.
    "wiped-in-a-surge": NARROW | {"plan": f"2:narrow:{EDGES}:25,14:wipe:edge0:1", "expect": "lost pixels"},
    # A node is retired while it owes second copies.
    "retired-in-a-surge": NARROW | {"plan": f"2:narrow:{EDGES}:20", "changes": "12:retire:edge0"},
    # The disks fill, and are trimmed, while second copies are owed.
    "full-in-a-surge": NARROW | {"plan": f"2:narrow:{EDGES}:25,14:kill:edge1:1", "edge_gib": 0.03},
    "slow-disks": NARROW | {"plan": f"2:slow:{EDGES}:25", "expect": "lost pixels", "export_at_s": 18},
    # One edge disk after another is lost, and repaired without the archive.
    "no-link": {"plan": f"0:kill:{ARCHIVES}:40,4:wipe:edge0:0.1,34:wipe:edge1:0.1", "seconds": 42},
    # A whole rack is lost, before the archive has its newest batches.
    "lost-rack": {
        "plan": f"1:kill:{ARCHIVES}:12,9:wipe:edge0+edge2:2",
        "seconds": 20,
        "edges": 4,
        "racks": 2,
    },
    # The gateway forgets who may move the motors, while agents pause.
    "gateway": {
        "plan": ",".join(f"{4 * turn}:pause:agent{turn % 2}:2" for turn in range(8)),
        "seconds": 35,
        "restart_gateway": True,
    },
    # Lanes reduce in buffers that are reused at once. Masks and thresholds change while edge nodes fail, at times all.
    "reducing-lanes": {
        "plan": f"4:kill:edge0:2,11:pause:edge1:3,18:kill:{EDGES}:7,"
        f"34:pause:{EDGES}:2,40:wipe:edge2:1,48:pause:edge0:4",
        "seconds": 58,
        "ring": True,
        "raw_lane": True,
        "weak": True,
    },
    # Without faults, no frame that was sent and saved within an epoch may have another threshold or mask.
    "calm-lanes": {"plan": "", "seconds": 40, "ring": True, "raw_lane": True, "weak": True},
    # The geometry changes while hits wait for backfill and nodes fail. Its files are edited before the export.
    "geometry": {
        "plan": f"3:kill:worker0+worker1:22,10:kill:edge1:2,18:wipe:ledger0+ledger1:1,"
        f"30:wipe:store0+{AGENTS}:0.1,38:wipe:edge0:1",
        "seconds": 50,
        "geometry": True,
        "expect": "two geometries",
    },
    # Last team's nodes take the ports of this team's, and its lane sends all the time.
    "strangers": {
        "plan": "2:swap:edge2:8,6:swap:archive0+ledger0:9,17:swap:edge0+edge1:9,"
        "22:swap:agent0+broker0+worker0:8,33:swap:store0:8",
        "seconds": 45,
        "strangers": True,
    },
    # A lane makes up numbers and the counter leaps, while ledgers lose their disks.
    "astray": {
        "plan": "8:kill:ledger0:1,16:kill:edge1:2,26:wipe:ledger0+ledger1:0.1,34:kill:agent0:1",
        "seconds": 45,
        "rate_hz": 400,
        "astray": True,
        "leaps": True,
        "expect": "leaps",
    },
    # A ledger returns with no checkpoint and no peer: to an empty disk, an old one, and then without the store too.
    "lone-ledger": {
        "plan": "8:wipe:ledger1:50,14:wipe:ledger0:0.1,26:rollback:ledger0:0.1,"
        "36:wipe:ledger0:0.1,35:kill:edge2:8,48:wipe:ledger0+store0:0.1",
        "seconds": 60,
    },
    # `beamloop try` is interrupted in each way that the manual lists.
    "trials": {"plan": "", "seconds": 100, "rate_hz": 600, "trials": True},
    # Every API process falls silent, so only the client's own timer can turn a result stale.
    "silent-api": {
        "plan": "3:pause:api0+api1:3,9:kill:api0+api1:2,16:pause:ledger0+ledger1:3",
        "expect": "staleness",
        "seconds": 20,
    },
}
CASES["full-disks-and-a-raw-lane"] = CASES["full-disks-outwaited"] | {"raw_lane": True}

APART = {"apart": True, "seconds": 36}
CENTRE = f"{ARCHIVES}+broker0+broker1+worker0+worker1"
EVERYTHING = f"{EDGES}+{AGENTS}+{READERS}+{CENTRE}+store0"

# Nodes are added and retired, epochs are indexed again, clocks are wrong, and numbers are disputed.
CASES |= {
    # Random faults, while a node of each tier is replaced.
    "replacing": APART
    | {"plan": None, "changes": "2:add:edge3/2:retire:edge0/3:back:edge0,4:add:archive3/2:retire:archive1"},
    # Without the archive, a further edge disk goes the moment that `retire` has ended. Then the same in the archive.
    "retire-and-lose": APART
    | {
        "plan": f"0:kill:{ARCHIVES}:20,5:pause:edge2:2,7:kill:{AGENTS}:1,9:kill:edge0:1",
        "changes": "1:add:edge3/0:retire:edge0/0:wipe:edge1,25:retire:archive0/0:wipe:archive1",
    },
    # The same after `retire --dead`, while the store and the agents lose their disks. The dead return.
    "dead-nodes": APART
    | {
        "plan": f"7:wipe:store0+{AGENTS}:0.1,10:pause:ledger0:4",
        "changes": "1:try-dead:edge1/3:dead:edge0/0:wipe:edge1/4:try-retire:edge2/0:back:edge0,"
        "8:dead:archive2/0:wipe:archive0/4:back:archive2",
    },
    # Retired nodes return with an old and an empty disk, and new lanes that know only the cluster file turn to them.
    "returning": APART
    | {
        "plan": f"24:kill:{AGENTS}+{READERS}:1",
        "changes": "1:add:edge3/0:retire:edge0/0:back-old:edge0/1:lanes:all/0:retire:edge1/0:back-empty:edge1/"
        "1:lanes:all/3:add:edge0",
    },
    # Both ledgers and an agent are away while one of two edge nodes is replaced, and come back with empty disks.
    "away-for-a-change": APART
    | {
        "plan": "2:wipe:ledger0+ledger1+agent1+api1:18,22:wipe:store0+agent0:0.1",
        "changes": "3:add:edge2/1:retire:edge0/0:lanes:all",
        "edges": 2,
    },
    # Random faults, while epochs are indexed again from edge nodes that have trimmed their pixels.
    "reindexing": {"plan": None, "seconds": 40, "reindex": True, "edge_gib": 0.05, "expect": "new versions"},
    # Corrections wait for the link, and outlast failovers, the end of every process, and lost or old disks.
    "failing-corrections": {
        "plan": f"4:pause:{CENTRE}:9,7:kill:ledger0:1,10:kill:agent0:1,12:kill:ledger1+agent1:1,"
        f"19:kill:{EVERYTHING}:0.1,32:rollback:store0+{AGENTS}:0.1,38:wipe:ledger0+ledger1:0.1",
        "seconds": 48,
        "reindex": True,
        "edge_gib": 0.1,
        "expect": "new versions",
    },
    # Epochs are indexed again from peaks that are moving off a node, under wall clocks that disagree and jump.
    "all-at-once": APART
    | {
        "plan": None,
        "changes": "3:add:edge3/4:retire:edge1/3:back-empty:edge1,10:retire:archive0",
        "reindex": True,
        "clocks": True,
        "expect": "new versions",
    },
    # Wrong wall clocks alone must not lengthen a transition.
    "clocks": {"plan": "", "seconds": 30, "clocks": True},
    # Random faults, with rival frames, reloads, a detector at another rate, and exports without a node.
    "disputes": {
        "plan": None,
        "seconds": 40,
        "dispute": 0.05,
        "reload": True,
        "true_rate_hz": 800,
        "silent_export": True,
        "expect": "disputes",
    },
}

TUNES = {"plan": "", "seconds": 1, "rate_hz": 600}
STAYS = {"stays": True, "rate_hz": 400}
MERGE = STAYS | {"merge": True, "expect": "growing merges"}

# Tunes, quick statements, glimpses and merges.
CASES |= {
    # A tune finds a peak, or none. Holds are ended in each way that the manual lists.
    "tunes": TUNES | {"tunes": [*ALONE, *ENDINGS]},
    # The process that has just heard of the end dies. Its successor must not go on.
    "failing-tunes": TUNES | {"tunes": [f"{how}+{role}" for how in ENDINGS[:5] for role in ("api", "agent")]},
    # A hold outlasts a failover of every role, while it moves often, and while it may not move.
    "busy-hold": TUNES | {"tunes": ["busy"]},
    "slow-hold": TUNES | {"tunes": ["slow"]},
    # Changes, upsets and moves without effect, while the ledgers keep failing over.
    "so-far": STAYS
    | {
        "plan": ",".join(f"{at_s}:kill:ledger{turn % 2}:0.1" for turn, at_s in enumerate(range(30, 130, 7))),
        "seconds": 135,
        "rate_hz": 1000,
        "expect": "quick statements",
    },
    # The store is away in each way, and then with a ledger, an edge node and the agents.
    "glimpses": STAYS
    | {
        "plan": "2:kill:store:6,14:pause:store:6,25:wipe:store:5,"
        "38:kill:store:14,40:kill:ledger0:1,43:kill:edge0:2,45:kill:agent:2,48:pause:edge:3",
        "seconds": 55,
        "glimpses": True,
        "expect": "glimpses without a store",
    },
    # Everything that a merge passes through fails while it grows.
    "merging": MERGE
    | {
        "plan": "12:kill:worker0:1,16:pause:archive0:5,22:kill:broker0:1,28:kill:ledger0:1,34:wipe:archive1:1,"
        "40:pause:broker1:13,44:pause:worker1:5,56:kill:ledger1:1,60:pause:broker0:13,66:kill:archive:1",
        "seconds": 80,
        "dispute": 0.02,
    },
    # Some indexed hits lose their pixels, and others get them late.
    "merging-in-a-surge": NARROW
    | MERGE
    | {"plan": f"2:narrow:{EDGES}:25,14:wipe:edge0:1", "expect": "lost pixels"},
}

# With etcd: a cold start, two members down, and two old disks while the third is paused, each member in turn.
CASES["resuming-stores"] = {
    "plan": "2:kill:store:0.5,16:kill:store0+store1:2,"
    "29:pause:store2:11,30:rollback:store0+store1:0.1,50:pause:store0:8,51:rollback:store1+store2:0.1,"
    "68:pause:store1:14,69:rollback:store0+store2:0.1,92:kill:store0:1,92:kill:store1:3,92:kill:store2:9",
    "seconds": 108,
    "rate_hz": 200,
    "store": "etcd",
}
