"""A client that has epochs indexed again, with a turned geometry or a wrong cell, and undoes that."""

import asyncio

from audit.patterns import AXES, CELLS, geometry_text


def _draw(rng, newest):
    request = rng.choice(
        [
            {"geometry": geometry_text(rng.choice(list(AXES)))},
            {"geometry": geometry_text(rng.choice(list(AXES)))},
            {"cell": CELLS["wrong"]},
            {"cell": CELLS["right"]},
            {"cell": CELLS["right"], "geometry": geometry_text(rng.choice(list(AXES)))},
            {},
        ]
    )
    if not request or rng.random() < 0.3:
        request["epochs"] = sorted(rng.sample(range(newest + 1), rng.randint(1, newest + 1)))
    return request


async def correct_often(rng, clients):
    """Each command races the other clients, and may overtake the backfill of the one before."""
    while clients.steering:
        await asyncio.sleep(rng.choice([0.3, 2, 4, 7]))
        for _ in range(20):
            if not clients.steering or (
                clients.newest
                and await clients.order(reindex=_draw(rng, clients.newest["epoch"])) == "accepted"
            ):
                break
            await asyncio.sleep(0.2)
