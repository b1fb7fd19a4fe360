"""The seeded simulation, with the ledger's bounds made so small that every seed reaches them.

    python -m benchmarks.ledger.ledger_corners --first 1000000 --seeds 50

A seed lasts half a minute at 200 Hz. With the real bounds no ledger then reads its history behind the new batches or
rests an epoch, and few copy a checkpoint. Here they do, while a client asks every kind of question about any epoch.
Faults fall mostly on the ledgers and on what they depend on.
"""

import argparse
import asyncio
import logging
import traceback
from contextlib import closing, suppress
from random import Random

from beamloop.errors import BeamloopError
from beamloop.ledger import ledger_state
from beamloop.ledger.counting import all_epochs, epoch_join, strays
from beamloop.ledger.judging import judge, sample
from beamloop.ledger.leading import result_saver
from beamloop.ledger.publishing import result_log
from beamloop.ledger.queries import messages
from beamloop.ledger.recovery import catch_up, checkpoint_transfer, checkpointer
from beamloop.net.calls import Caller
from beamloop.sim.seeded.faults import Focus
from beamloop.sim.seeded.run import _Run

BOUNDS = {
    (all_epochs, "CACHED_OLD_EPOCHS"): (1, 64),
    (epoch_join, "NEWEST_EPOCHS"): (1, 8),
    (ledger_state, "RECORDS_KEPT_S"): (5.0, 60.0),
    (result_log, "RECENT_EPOCHS"): (2, 6, 500),
    (result_saver, "LEAST_EPOCHS"): (1,),
    (result_saver, "OLD_EPOCHS_FORMAT"): (1,),
    (catch_up, "LEAST_BATCHES"): (1, 1, 30),
    (result_saver, "COPY_EVERY_S"): (0.2, 1.0),
    (catch_up, "TAIL_S"): (0.5, 3.0),
    (catch_up, "BATCHES_A_FOLD"): (1, 50),
    (catch_up, "UNCHANGED_AT_ONCE"): (2, 100),
    (checkpoint_transfer, "LEAST_LEAD_S"): (0.2, 10.0),
    (checkpoint_transfer, "TRY_EVERY_S"): (1.0, 3600.0),
    (checkpointer, "CHECKPOINT_EVERY_S"): (0.2, 1.0),
    (checkpointer, "EVICT_EVERY_S"): (0.2, 3.0),
    (judge, "LEAST_AWAKE"): (1,),
    (judge, "AWAKE_HITS"): (0, 50),
    (sample, "MAX_SENT"): (5, 100_000),
    (strays, "MAX_AHEAD_PARCELS"): (4, 512),
}
ROLES = (), ("ledger",), ("ledger", "store"), ("ledger", "edge"), ("ledger", "broker", "agent")


def draw_query(random, newest):
    epoch, other = (random.choice((newest, newest + 1, random.randint(0, newest))) for _ in range(2))
    first = random.randrange(20)
    return random.choice(
        (
            messages.FrameQuery(random.randint(1, 2), random.randrange(3000)),
            messages.CompareQuery(epoch, other),
            messages.FrameListQuery(epoch, random.choice(("missing", "shed", "failed", "lost"))),
            messages.PlotsQuery(epoch),
            messages.SummaryQuery(epoch),
            messages.StayQuery(
                epoch, first, first + random.randint(1, 9), random.choice(("hutch", "centre"))
            ),
            messages.LatestHitQuery(epoch),
        )
    )


class AskedRun(_Run):
    """One seed, with a client that keeps asking each ledger."""

    async def _story(self):
        host = self._world.host("asker")
        for node in self._cluster.nodes("ledger"):
            host.spawn(self._keep_asking(host, node))
        return await super()._story()

    async def _keep_asking(self, host, node):
        results = self._clients.results
        with closing(Caller(host, node.address)) as caller:
            while True:
                await asyncio.sleep(host.random.uniform(0, 0.04))
                query = draw_query(host.random, results[-1]["result"]["epoch"] if results else 0)
                with suppress(BeamloopError):
                    await caller.exchange(query, timeout_s=0.2)


def problems_of(seed):
    random = Random(seed)
    for (module, name), choices in BOUNDS.items():
        setattr(module, name, random.choice(choices))
    try:
        report, _ = AskedRun(seed, Focus(roles=random.choice(ROLES))).report()
    except Exception as error:
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        return ["".join(traceback.format_exception(error, limit=-7))]
    return [f"{check.name}: {check.detail}" for check in report.checks if check.status == "failed"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20)
    options, failed = parser.parse_args(), 0
    logging.disable()
    for seed in range(options.first, options.first + options.seeds):
        problems = problems_of(seed)
        failed += bool(problems)
        print(f"seed {seed}:", "\n".join(problems) or "passed", flush=True)
    raise SystemExit(f"{failed} seeds failed" if failed else 0)


if __name__ == "__main__":
    main()
