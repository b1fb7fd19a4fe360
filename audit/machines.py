"""An audit on several machines, whose faults come from outside. README.md gives the order of the steps."""

import argparse
import asyncio
import fcntl
import os
import random
import shutil
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from audit import records
from audit.disks import read_nodes
from audit.faults import OutsideFaults, harm_folder, keep_copy
from audit.options import add_load_options, add_site_options
from audit.patterns import Patterns
from audit.session import record_run
from audit.site import BEAMLOOP, Site, write_site


def _names_on(site, machine, *roles):
    return [
        name
        for name in site.named(*roles)
        if site.nodes[name].get("machine", site.nodes[name].get("address", "").split(":")[0]) == machine
    ]


def init(options):
    """Writes the folder that every machine gets a copy of."""
    machines = [
        f"--{flag}={host}"
        for flag, hosts in {
            "edge": options.edge,
            "control": options.control,
            "centre": options.centre,
            "worker": options.centre,
        }.items()
        for host in hosts
    ]
    command = [*BEAMLOOP, "init", str(options.folder), f"--port={options.port + 2}", *machines]
    subprocess.run(command, check=True)
    settings = tomllib.loads((options.folder / "cluster.toml").read_text()) | {"data": str(options.data)}
    for node in settings["node"]:
        if node["role"] == "api":
            node["address"] = f"{node['address'].split(':')[0]}:{options.port + 58}"
    write_site(options.folder, settings, f"{options.clients}:{options.port}", options)


def up(options):
    """Becomes `beamloop up`, unless that runs here already. First it may harm this machine's disk."""
    site, rng = Site(options.folder), random.Random()
    lock = os.open(options.folder / f"{options.machine}.lock", os.O_CREAT | os.O_WRONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(f"{options.machine} is up already.")
    os.set_inheritable(lock, True)
    kind, delay_s = rng.choice(options.harm), rng.uniform(0, options.delay_s)
    # Harm to the same edge disk and the same archive disk, however often, is within the promise.
    spared = [] if options.beyond else site.named("edge")[1:] + site.named("archive")[1:]
    for name in _names_on(site, options.machine, "edge", "archive", "store", "ledger", "agent"):
        if name in spared:
            continue
        old = options.folder / "old" / name
        if kind == "none":
            keep_copy(site.data(name), old)
        else:
            harm_folder(kind, site.data(name), old, rng)
            print(f"{time.time():.1f} {kind} {name}", flush=True)
    time.sleep(delay_s)
    print(f"{time.time():.1f} up {options.machine}", flush=True)
    os.execv(sys.executable, [*BEAMLOOP, "up", str(site.file), "--machine", options.machine])


def run(options):
    """Runs the detector and the clients, on a machine that no fault touches."""
    site = Site(options.folder)
    record = asyncio.run(record_run(site, OutsideFaults, options))
    shutil.rmtree(site.folder / "export", ignore_errors=True)
    records.save(options.out, "record", record)
    print(f"Recovered: {record['recovered']}. Settled: {record['settled']}. The record is in {options.out}")


def read(options):
    """Reads this machine's disk, after its nodes have lost power for the last time."""
    site = Site(options.folder)
    names = _names_on(site, options.machine, "edge", "archive")
    nodes = read_nodes(site, names, Patterns(options.seed, site.poison))
    records.save(options.out, f"disks-{options.machine}", nodes)
    print({name: len(facts.get("rows", ())) for name, facts in nodes.items()})


def main():
    parser = argparse.ArgumentParser("python -m audit.machines", description=__doc__)
    verbs, parsers = parser.add_subparsers(required=True), {}
    for step in (init, up, run, read):
        parsers[step] = verbs.add_parser(step.__name__, help=step.__doc__)
        parsers[step].add_argument("folder", type=Path)
        parsers[step].set_defaults(step=step)
    for flag in ("--edge", "--control", "--centre"):
        parsers[init].add_argument(flag, nargs="+", required=True, metavar="HOST")
    parsers[init].add_argument("--clients", required=True, metavar="HOST")
    parsers[init].add_argument("--data", type=Path, default="data", help="the same on every machine")
    add_site_options(parsers[init])
    parsers[up].add_argument(
        "--harm",
        nargs="+",
        choices=["none", "wipe", "rollback", "rot"],
        default=["none"],
        help="one is drawn",
    )
    parsers[up].add_argument("--beyond", action="store_true", help="spare no edge or archive disk")
    parsers[up].add_argument("--delay-s", type=float, default=0, help="stay down for up to this long")
    add_load_options(parsers[run])
    parsers[run].set_defaults(weak=False, strangers=False)
    parsers[read].add_argument("--seed", type=int, default=1)
    for step in (up, read):
        parsers[step].add_argument("--machine", required=True, metavar="HOST")
    for step in (run, read):
        parsers[step].add_argument("--out", type=Path, required=True)
    options = parser.parse_args()
    options.step(options)


if __name__ == "__main__":
    main()
