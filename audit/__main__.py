"""Runs one audit, and exits with 1 on any breach. The folder of a run with a breach is kept."""

import argparse
import asyncio
import json
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from audit import check_commands, check_results, check_storage
from audit.cases import CASES
from audit.cluster import Cluster
from audit.patterns import Patterns
from audit.session import record_run


def parse_options():
    parser = argparse.ArgumentParser("python -m audit", description=__doc__)
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60, help="how long faults go on")
    parser.add_argument("--gap-s", type=float, default=2.5, help="mean time between the starts of faults")
    parser.add_argument(
        "--plan",
        type=lambda text: CASES.get(text, text),
        help=f"in place of random faults: AT_S:KIND:NODE+NODE:SECONDS,... or one of {list(CASES)}",
    )
    parser.add_argument("--rate-hz", type=float, default=1000)
    parser.add_argument("--edges", type=int, default=3)
    parser.add_argument("--port", type=int, default=29000, help="the first of 60 ports on loopback")
    parser.add_argument("--scratch", type=Path, help="where the run's folder is made")
    parser.add_argument("--keep", action="store_true", help="keep the folder even without a breach")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="check a kept run again")
    return parser.parse_args()


def run(options):
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{options.store}-{options.seed}-", dir=options.scratch))
    cluster = Cluster(folder, options.store, options.port, options.rate_hz, options.edges)
    try:
        record = asyncio.run(record_run(cluster, Patterns(options.seed), options))
    finally:
        cluster.close()
    (folder / "record.json").write_text(json.dumps(record | {"seed": options.seed}))
    return folder


def describe(record):
    blocks = record["blocks"]
    acknowledged = {
        (block["run"], frame) for block in blocks if "acked_t" in block for frame in block["frames"]
    }
    decisions = Counter(each["reply"]["status"] for each in record["decisions"].values() if each)
    null = [
        shown for (_, _, truth), shown in check_results.hit_rate_verdicts(record).items() if truth == "same"
    ]
    trimmed = sum(node["gauges"].get("trimmed_bytes_total", 0) for node in record["nodes"] or [])
    print(f"Faults: {dict(Counter(fault['kind'] for fault in record['faults']))}")
    print(
        "Ended by themselves:", [fault["names"][0] for fault in record["faults"] if fault["kind"] == "ended"]
    )
    print(
        f"Frames: {sum(result['edge']['coverage']['captured'] for result in record['final'])} captured, "
        f"{len(acknowledged)} acknowledged, {len(record['disks']['hits'])} hits, "
        f"{len(record['disks']['indexed'])} indexed, "
        f"in {len(record['armings'])} runs and {len(record['final'])} epochs. {trimmed / 1e6:.0f} MB trimmed"
    )
    print(
        f"Results seen: {len(record['views'])}. Commands: {dict(decisions)} in {len(record['tries'])} tries"
    )
    false_count = sum(bool(shown & {"better", "worse"}) for shown in null)
    print(f"Hit rate called changed when it was not: {false_count} of {len(null)}")


def main():
    options = parse_options()
    folder = options.recheck or run(options)
    record = json.loads((folder / "record.json").read_text())
    record["disks"] = check_storage.read_disks(folder, Patterns(record["seed"]))
    describe(record)
    breached = False
    for check in check_storage.CHECKS + check_results.CHECKS + check_commands.CHECKS:
        breaches = list(dict.fromkeys(check(record)))
        breached |= bool(breaches)
        print(f"BREACH {check.__name__}: {len(breaches)}" if breaches else f"ok     {check.__name__}")
        for breach in breaches[:4]:
            print(f"         {breach}")
    if breached or options.keep or options.recheck:
        print(f"The record, logs and disks are in {folder}")
    else:
        shutil.rmtree(folder)
    return int(breached)


if __name__ == "__main__":
    sys.exit(main())
