"""A fixed share of the seeded simulation. `beamloop simulate --seeds 10000` runs the rest."""

import os
import subprocess
import sys

import pytest

from beamloop.sim.seeded.changes import CHANGES_FROM
from beamloop.sim.seeded.faults import ROWS_FROM
from beamloop.sim.seeded.gateways import GATEWAY_SEEDS
from beamloop.sim.seeded.machines import MACHINES_FROM
from beamloop.sim.seeded.old_epochs import OLD_EPOCH_SEEDS
from beamloop.sim.seeded.run import HARSH_FROM
from beamloop.sim.seeded.sweep import failures_of

# 22929 once ended a ledger that was renewing its results. In 3942 and 8903 a knob is turned twice during a move.
# In the last two, coverage once fell when the store and the ledgers were lost together.
SEEDS = [*range(8), 22929, 3942, 8903, HARSH_FROM + 8, HARSH_FROM + 19]
SEEDS += [MACHINES_FROM, MACHINES_FROM + 12]  # Machines of several nodes die whole.
SEEDS += [CHANGES_FROM, CHANGES_FROM + 1]  # Nodes are added and retired.
SEEDS += range(ROWS_FROM, ROWS_FROM + 3)  # The edge may lack network or disk. In one, rows go ahead at once.
SEEDS += [ROWS_FROM + 11]  # A node dies and is retired while its partner is still writing.
SEEDS += [7100193]  # Every archive node comes back empty after the edge has repaired archived batches.
SEEDS += [GATEWAY_SEEDS[1]]  # The gateway fails, and its counter gains.
SEEDS += [OLD_EPOCH_SEEDS[2]]  # Ledgers start empty while two edge nodes are silent.
SEEDS += [ROWS_FROM + 500]  # The first screen is watched, and once stayed green after a loss.
SEEDS += [570011]  # The counter forgets a series whose last frame is never sent.


@pytest.mark.parametrize("seed", SEEDS)
def test_every_promise_holds(seed):
    assert failures_of(seed)[1] == [], f"Replay it with: beamloop simulate --first {seed}"


def test_a_seed_replays_exactly_in_another_process():
    command = [sys.executable, "-m", "beamloop", "simulate", "--first", "2"]
    first, second = (
        subprocess.run(command, capture_output=True, text=True, env=os.environ | {"PYTHONHASHSEED": salt})
        for salt in "12"
    )
    assert "frames_saved" in first.stdout
    assert (first.stdout, first.stderr) == (second.stdout, second.stderr)
