"""Runs one audit on this machine, and exits with 1 on any breach. The folder of a run with a breach is kept."""

import argparse
import asyncio
import shutil
import sys
import tempfile
from pathlib import Path

from audit import records, report
from audit.cases import CASES
from audit.cluster import Cluster
from audit.disks import read_nodes
from audit.faults import Faults
from audit.options import add_load_options, add_site_options
from audit.patterns import Patterns
from audit.session import record_run
from audit.shortages import enter_own_network
from audit.strangers import read_other_experiment, run_earlier_experiment
from audit.upgrades import Upgrades


def parse_options():
    parser = argparse.ArgumentParser("python -m audit", description=__doc__)
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="sqlite")
    add_load_options(parser)
    parser.add_argument("--gap-s", type=float, default=2.5, help="mean time between the starts of faults")
    parser.add_argument(
        "--plan", help=f"in place of random faults: AT_S:KIND:NODE+NODE:SECONDS,... or one of {list(CASES)}"
    )
    add_site_options(parser)
    parser.add_argument(
        "--weak", action="store_true", help="the threshold decides whether some frames are hits"
    )
    parser.add_argument("--strangers", action="store_true", help="another experiment shares the ports")
    parser.add_argument("--changes", help="add and retire nodes: WAIT_S:VERB:NODE/...,...")
    parser.add_argument(
        "--upgrade", action="store_true", help="in place of faults, install a second build, and go back"
    )
    parser.add_argument(
        "--upgrade-from",
        type=lambda path: str(Path(path).absolute()),
        metavar="PYTHON",
        help="the same, from the release that this interpreter has to this one. One lane stays with that release",
    )
    parser.add_argument("--apart", action="store_true", help="no node or lane sees another's folder")
    parser.add_argument("--clocks", action="store_true", help="wall clocks are far apart, and jump")
    parser.add_argument("--silent-export", action="store_true", help="export again, with an edge node dead")
    parser.add_argument("--narrow-mbit-s", type=float, default=4, help="of a plan's `narrow`, each way")
    parser.add_argument("--slow-mb-s", type=float, default=0.8, help="of a plan's `slow`")
    parser.add_argument("--edges", type=int, default=3)
    parser.add_argument("--racks", type=int, default=0, help="the edge nodes take them in turn")
    parser.add_argument("--scratch", type=Path, help="where the run's folder is made")
    parser.add_argument("--keep", action="store_true", help="keep the folder even without a breach")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="check a run's files again")
    case = CASES.get(parser.parse_args().plan, {})
    parser.set_defaults(**case)
    options = parser.parse_args()
    options.plan = case.get("plan", options.plan)
    options.upgrade |= bool(options.upgrade_from)
    return options


def run(options):
    if ":narrow:" in (options.plan or ""):
        enter_own_network()
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{options.store}-{options.seed}-", dir=options.scratch))
    cluster = Cluster(folder, options)
    try:
        earlier = asyncio.run(run_earlier_experiment(cluster, options)) if options.strangers else []
        for name in cluster.roles:
            cluster.start(name)
        record = asyncio.run(record_run(cluster, Upgrades if options.upgrade else Faults, options))
        record["foreign"] += earlier
    finally:
        cluster.close()
    patterns = Patterns(options.seed, options.poison, options.weak)
    if options.strangers:
        record["other"] = read_other_experiment(cluster, patterns)
    retired = read_nodes(cluster, cluster.retired, patterns)
    record["retired"] = {name: retired.get(name, {}).get("rows", []) for name in cluster.retired}
    records.save(folder, "record", record)
    records.save(folder, "disks-local", read_nodes(cluster, cluster.named("edge", "archive"), patterns))
    return folder


def main():
    options = parse_options()
    folder = options.recheck or run(options)
    record = records.load(folder)
    report.describe(record)
    breached = report.judge(record)
    if breached or options.keep or options.recheck:
        print(f"The record, logs and disks are in {folder}")
    else:
        shutil.rmtree(folder)
    return int(breached)


if __name__ == "__main__":
    sys.exit(main())
