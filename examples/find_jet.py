"""Scan the jet across the beam with Bluesky, and leave it where the yield is best.

Start `beamloop demo --no-tour`, then run: python examples/find_jet.py [URL]
"""

import sys

from bluesky import RunEngine
from bluesky.callbacks import LiveTable

import beamloop
from beamloop.adapters.scans import Verdicts, find_best

with beamloop.connect(sys.argv[1:] or None, name="find_jet") as client:
    verdicts = Verdicts(client)
    jet = verdicts.knobs["jet_um"]
    table = LiveTable(["jet_um", "beamloop_yield", "beamloop_against", "beamloop_yield_verdict"])
    engine = RunEngine(call_returns_result=True)
    best = engine(find_best(verdicts, jet, range(-12, 37, 12)), table).plan_result
    print(f"The jet is best at {best:g} um, and is now at {jet.position:g} um.")
