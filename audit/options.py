"""Command-line options that runs on one machine and on several share."""

FIRST_PORT = 4100  # Tests take theirs from 7400 to 16999, with those of `beamloop experiment serve`.


def add_site_options(parser):
    parser.add_argument("--rate-hz", type=float, default=1000)
    parser.add_argument("--edge-gib", type=float, default=0.3, help="small, so that pixels are trimmed")
    parser.add_argument("--lag-s", type=float, default=0.2, help="of the valve and of the manual knob")
    parser.add_argument("--poison", action="store_true", help="some hits hang or kill the indexer")
    parser.add_argument("--port", type=int, default=FIRST_PORT, help="the first of 60 ports")
    parser.set_defaults(trials=False)  # For a site that is written before its load is chosen.


def add_load_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60, help="how long faults go on")
    parser.add_argument("--no-retune", action="store_true", help="steer no masks and thresholds")
    parser.add_argument(
        "--geometry", action="store_true", help="steer the geometry too, and edit it at the end"
    )
    parser.add_argument(
        "--reindex", action="store_true", help="have epochs indexed again, not with --geometry"
    )
    parser.set_defaults(changes="", silent_export=False, upgrade_from=None)
    parser.add_argument("--reload", action="store_true", help="steer `reload=1` too")
    parser.add_argument("--true-rate-hz", type=float, help="the detector's, if not that of the cluster file")
    parser.add_argument("--ring", action="store_true", help="overwrite and reuse each buffer in its callback")
    parser.add_argument("--raw-lane", action="store_true", help="the second lane leaves reducing to the edge")
    parser.add_argument("--lane-mb", type=float, default=4096, help="what each lane may hold")
    parser.add_argument("--export-at-s", type=float, help="export and recount so long into the faults too")
    parser.add_argument("--astray", action="store_true", help="a further lane makes up run and frame numbers")
    parser.add_argument("--leaps", action="store_true", help="the counter leaps, twice")
    parser.add_argument(
        "--trials", action="store_true", help="steer only by `beamloop try`, and interrupt it"
    )
    parser.add_argument("--tunes", nargs="+", help="steer only by tunes, which tunes.py treats in these ways")
    parser.add_argument("--stays", action="store_true", help="steer only by a move every 8 s or so")
    parser.add_argument("--glimpses", action="store_true", help="a viewer asks for glimpses")
    parser.add_argument("--merge", action="store_true", help="a viewer asks for merges, not with --reindex")
    parser.add_argument("--meddle", action="store_true", help="turn a knob by hand during many transitions")
    parser.add_argument("--manual", action="store_true", help="a person sets a knob, and confirms")
    parser.add_argument(
        "--scenes", nargs="*", help="steer only by scenes.py: any, or VEIL, or VEIL/SECONDS/GAP_S=EVENT/..."
    )
    parser.add_argument("--readings", choices=["whole", "ragged", "unordered"], default="whole")
    parser.add_argument("--restart-gateway", action="store_true", help="about every 8 s")
    parser.add_argument(
        "--strike",
        nargs="+",
        choices=["kill", "pause", "none"],
        help="the agents, at each order, and restart the gateway",
    )
    parser.add_argument("--unseen-ends", action="store_true", help="the counter misses the end of each run")
    parser.add_argument("--repeat", type=float, default=0.05, help="share of blocks that are offered twice")
    parser.add_argument("--contradict", type=float, default=0.005, help="share of blocks with a rival frame")
    parser.add_argument("--dispute", type=float, default=0, help="the same, where the rival has another time")
    parser.add_argument(
        "--expect",
        choices=[
            "refusals",
            "full disks",
            "failures",
            "staleness",
            "slow loads",
            "blind stops",
            "repeated stops",
            "two geometries",
            "leaps",
            "new versions",
            "disputes",
            "single copies",
            "lost pixels",
            "quick statements",
            "growing merges",
            "glimpses without a store",
        ],
        help="or the run is void",
    )
    parser.add_argument("--beyond", action="store_true", help="the faults destroy both copies of frames")
