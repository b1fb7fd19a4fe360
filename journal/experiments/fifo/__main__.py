import argparse
import math
from pathlib import Path

import uvloop
from msgspec.structs import replace

from beamloop.sim.checks.record import Record
from beamloop.sim.drill.runner import run_drill
from beamloop.sim.record import Seen, read_lines
from beamloop.sim.scenario import Scenario, read_scenario
from benchmarks.system.substitution import substitute_in_every_node


def print_verdicts(scenario: Scenario, out: Path) -> None:
    """A verdict counts also when it comes after its setting has ended, as only the list of epochs shows it then."""
    record = Record.read(out)
    lines = sorted(
        read_lines(out, "results", Seen) + read_lines(out, "history", Seen), key=lambda seen: seen.t
    )
    for place, setting in enumerate(scenario.setting):
        settled_t = record.truth["t"][record.truth["setting"] == place].min()
        own = [seen for seen in lines if record.setting_of.get(seen.result.epoch) == place]
        expect = setting.expect
        for metric, wanted in (
            ("hit_rate", expect.hit),
            ("index_rate", expect.index),
            ("yield", expect.yield_),
        ):
            if wanted is not None:
                firsts = {seen.result.verdict[metric]: seen.t - settled_t for seen in reversed(own)}
                wrong = sorted(firsts.keys() & {"better", "worse"} - {wanted.verdict})
                time = (
                    "" if wanted.verdict == "none" else f" after {firsts.get(wanted.verdict, math.inf):.2f} s"
                )
                print(
                    f"{setting.id} {metric}: {wanted.verdict}{time}"
                    + f"; wrongly called {wrong}" * bool(wrong)
                )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m journal.experiments.fifo")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument(
        "--ours", action="store_true", help="run beamloop's design, and time it in the same way"
    )
    options = parser.parse_args()
    scenario = read_scenario(options.scenario)
    if not options.ours:
        # The pixels travel with the hits, so they need not cross the link a second time.
        scenario = replace(scenario, nodes=replace(scenario.nodes, archive=0))
        substitute_in_every_node("journal.experiments.fifo.design:substitutes")
    uvloop.run(run_drill(scenario, options.out))
    print_verdicts(scenario, options.out)


if __name__ == "__main__":
    main()
