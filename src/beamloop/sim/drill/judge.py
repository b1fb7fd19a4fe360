"""Checks a finished drill's record, the files beyond the standard ones included."""

from pathlib import Path

from beamloop.errors import InputError
from beamloop.sim.checks import Report, check_drill
from beamloop.sim.checks.check import breaches, not_run
from beamloop.sim.checks.outcomes import check_outcomes
from beamloop.sim.checks.samples import check_samples
from beamloop.sim.record import Crash, Faulted, Moved, Tried, read_lines, read_samples
from beamloop.sim.scenario import Scenario


def judge_drill(scenario: Scenario, out: Path) -> Report:
    if not (out / "samples.npz").exists():
        raise InputError(f"{out} holds no finished record. Give the --out of a drill that ran to its end.")
    crashes = (f"{crash.node}: {crash.last_words}" for crash in read_lines(out, "crashes", Crash))
    struck = {line.fault for line in read_lines(out, "faults", Faulted)}
    more = [
        *check_samples(scenario, list(read_samples(out / "samples.npz"))),
        *check_outcomes(scenario, read_lines(out, "commands", Tried), read_lines(out, "moves", Moved)),
        breaches("No process ended by itself", crashes),
        *(
            not_run(f"The fault {fault.kind} on {fault.target}", "it was not carried out")
            for place, fault in enumerate(scenario.fault)
            if place not in struck
        ),
    ]
    return check_drill(scenario, out, more)
