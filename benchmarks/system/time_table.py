"""Where the time went in a drill on several machines: when each step caught up with a surge, and what held it back.

    python -m benchmarks.system.time_table RECORD USE --surge 20 50

RECORD is the drill's record. USE holds one file from `machine_use` for each machine.

The record says exactly when an edge machine had its last frame of the surge acknowledged. It does not say which archive
node or worker took a hit. So those have caught up once they have done the same share of their whole work as the share
of the drill's hits that had been captured by the surge's end.
"""

import argparse
import json
from pathlib import Path

import numpy as np

IDLE_FOR_S = 5  # The last seconds of a drill show what a machine does without any hits.


class Machine:
    def __init__(self, path, first_frame_unix_s):
        # A power loss may cut a line short.
        self._lines = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}}")]
        self.name, self.cores = path.stem, self._lines[0]["cores"]
        self.roles = {role for line in self._lines for role in line["roles"]}
        self.times = np.array([line["t"] for line in self._lines]) - first_frame_unix_s

    def totals(self, key):
        """`key` is a field, or a role and a place in its list. A total that starts again from 0 is carried on."""
        if isinstance(key, str):
            seen = [line[key] for line in self._lines]
        else:
            seen = [line["roles"].get(key[0], [0, 0, 0])[key[1]] for line in self._lines]
        return np.cumsum(np.diff(seen, prepend=seen[0]).clip(0))

    def rate(self, key, start_s, end_s):
        first, last = np.interp([start_s, end_s], self.times, self.totals(key))
        return (last - first) / (end_s - start_s)

    def reached_s(self, key, share, end_s):
        during = (self.times > 0) & (self.times < end_s)
        work = (self.totals(key) - self.rate(key, end_s - IDLE_FOR_S, end_s) * self.times)[during]
        work = np.maximum.accumulate(work - work[0])
        return np.interp(share * work[-1], work, self.times[during])


def use_of(machine, role, start_s, end_s):
    def rate(*keys):
        return sum(machine.rate(key, start_s, end_s) for key in keys)

    return {
        "computing %": 100 * rate("user", "nice") / machine.cores,
        "kernel %": 100 * rate("system", "irq", "softirq") / machine.cores,
        "waiting for disk %": 100 * rate("iowait") / machine.cores,
        "taken by host %": 100 * rate("steal") / machine.cores,
        "idle %": 100 * rate("idle") / machine.cores,
        f"{role} cores": rate((role, 0)),
        "its main thread": rate((role, 1)),
        "its threads waiting for a core": rate((role, 2)),
        "sent MB/s": rate("sent") / 1e6,
        "received MB/s": rate("received") / 1e6,
        "written MB/s": rate("written") / 1e6,
        "disk busy %": 100 * rate("disk_busy_s"),
    }


def words(use):
    return ", ".join(f"{name} {value:.{2 if value < 10 else 0}f}" for name, value in use.items())


def print_step(name, role, ends, start_s):
    """`ends` gives the time at which each machine had finished."""
    half, most, last = np.percentile(list(ends.values()), [50, 90, 100], method="higher")
    print(f"\n{name}, {len(ends)} machines: half at {half:.1f} s, 90% at {most:.1f}, the last at {last:.1f}")
    uses = {machine: use_of(machine, role, start_s, most) for machine in ends}
    keys = next(iter(uses.values()))
    print("  mean:", words({key: np.mean([use[key] for use in uses.values()]) for key in keys}))
    for machine in sorted(ends, key=ends.get)[-3:]:
        print(f"  {machine.name} at {ends[machine]:.1f} s: {words(uses[machine])}")


def print_requests(truth, record, start_s, end_s):
    lines = [json.loads(line) for line in (record / "results.jsonl").read_text().splitlines()]
    ages = [(it["t"], it["result"]["edge"]["age_s"]) for it in lines if it["viewer"] == "steady"]
    seen_s, age_s = np.array(ages, float).T
    for name, low, high in ("Before the surge", 2, start_s), ("In the surge", start_s, end_s):
        frames = truth[(low <= truth["t"]) & (truth["t"] < high) & truth["sent"]]
        waits = frames["acked_t"] - frames["t"]
        print(
            f"{name}: {np.isfinite(waits).mean():.2%} of the sent frames acknowledged, "
            f"p50 and p99 {np.nanpercentile(waits, [50, 99]).round(2)} s; "
            f"results' age {np.nanpercentile(age_s[(low <= seen_s) & (seen_s < high)], [50, 99]).round(2)} s"
        )


def main(options):
    record, (start_s, end_s) = options.record, options.surge
    began = json.loads((record / "clock.json").read_text())["first_frame_unix_s"]
    over_s = json.loads((record / "health.jsonl").read_text().splitlines()[-1])["t"]
    paths = sorted(options.use.glob("*.jsonl"), key=lambda path: (len(path.name), path.name))
    machines, truth = [Machine(path, began) for path in paths], np.load(record / "truth.npy")
    surge = truth[(start_s <= truth["t"]) & (truth["t"] < end_s)]
    share = (truth["crystals"][truth["t"] < end_s] > 0).sum() / (truth["crystals"] > 0).sum()

    def having(role):
        return [machine for machine in machines if role in machine.roles]

    print_requests(truth, record, start_s, end_s)
    saved = {it: np.nanmax(surge["acked_t"][surge["lane"] == n]) for n, it in enumerate(having("edge"))}
    print_step("Reduced and saved twice", "lane", saved, start_s)
    for name, role, key in ("Archived", "archive", "written"), ("Indexed", "worker", ("worker", 0)):
        print_step(name, role, {it: it.reached_s(key, share, over_s) for it in having(role)}, start_s)
    for role in "edge", "ledger", "broker":
        busiest = max(having(role), key=lambda it: it.rate((role, 1), start_s, end_s))
        print(f"\nThe busiest {role}, on {busiest.name}: {words(use_of(busiest, role, start_s, end_s))}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "use", type=Path, help="The edge machines' files must sort in the order of their nodes."
    )
    parser.add_argument("--surge", type=float, nargs=2, required=True, metavar=("START_S", "END_S"))
    main(parser.parse_args())
