"""Three rules for a result's age, and two for a viewer's first answer, under the same seeded faults.

Run from the checkout: python -m journal.experiments.viewer_rules
"""

import asyncio
import statistics
from contextlib import suppress
from itertools import pairwise

from beamloop.ledger.publishing.age_bound import AgeBound

from beamloop.api.feed import Feed
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from tests.api.test_feed import CLUSTER, OWN_AGE_S, Hutch

SEEDS = 40


class SinceReceipt(AgeBound):
    """The result's own age, plus the time since this process received it."""

    def __init__(self, host):
        super().__init__()
        self.host = host

    def computed_after_s(self, version):
        return self.host.now()


class SincePreviousReceipt(SinceReceipt):
    """The same, from when the previous result was received."""

    previous_s = None

    def computed_after_s(self, version):
        previous_s, self.previous_s = self.previous_s, self.host.now()
        return previous_s


def trial(seed, bound, confirm):
    hutch = Hutch(seed)
    world, answers = hutch.world, []

    async def api(host):
        hutch.feeds[host.name] = feed = Feed(host, open_store(host, CLUSTER), alone=not confirm)
        if bound:
            feed._bound = bound(host)
        await feed.run()

    async def ask(name):
        with suppress(Unreachable):
            result = await hutch.feeds[name].current()
            answers.append((result, world.now() - hutch.computed_s[result.version] + OWN_AGE_S))

    async def story():
        hutch._api = api
        await hutch.start()
        disturbing = asyncio.create_task(hutch.disturb())
        while world.now() < 60:
            await world.hosts[name := world.random.choice("ab")].spawn(ask(name))
            await asyncio.sleep(0.02)
        disturbing.cancel()

    world.run(story())
    return answers


for name, bound, confirm in [
    ("own copy, age since receipt", SinceReceipt, False),
    ("confirmed, age since receipt", SinceReceipt, True),
    ("own copy, age since previous receipt", SincePreviousReceipt, False),
    ("confirmed, age since previous receipt", SincePreviousReceipt, True),
    ("confirmed, age bounded by reads", None, True),
]:
    runs = [trial(seed, bound, confirm) for seed in range(SEEDS)]
    answers = [answer for run in runs for answer in run]
    backwards = sum(b.version < a.version for run in runs for (a, _), (b, _) in pairwise(run))
    falsely_fresh = sum(age_s > 1 and not result.edge.stale for result, age_s in answers)
    errors_ms = [1000 * (result.edge.age_s - age_s) for result, age_s in answers]
    print(
        f"{name}: {len(answers)} answers, {backwards} backwards, {falsely_fresh} falsely fresh, "
        f"age error median {statistics.median(errors_ms):+.0f} ms, lowest {min(errors_ms):+.0f} ms"
    )
