"""A scientist who waits after each move, so that quick statements and merges have something to say."""

import asyncio
import itertools

from audit.detector import UPSETTING_VALVE

STAY_S = 7.5  # The manual states an undo only after a stay of 7 s.
# A third of the hits, all again, no change, an upset, and no change. The valve makes two data sets of them.
MOVES = [{"jet_um": -20}, {"jet_um": 20}, {"jet_um": 40}, {"valve": UPSETTING_VALVE}, {"valve": 0}]


async def stay_long(session):
    session.motors.fate = "exact"
    for move in itertools.cycle(MOVES):
        await asyncio.sleep(STAY_S)
        if not session.harassing:
            return
        await session.clients.order(set=move)
        await session.clients.await_rest()
