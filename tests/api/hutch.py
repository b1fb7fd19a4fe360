"""A real store, agent and API nodes on one loop, with a simple instrument, and a ledger that only mirrors the map."""

import asyncio
import time
from contextlib import closing, contextmanager, suppress

from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control import agent_node
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.control.store import open_store
from beamloop.errors import Refused, Unreachable
from beamloop.ledger.queries import messages
from beamloop.model.results import Coverage, Verdict
from beamloop.model.trials import Stay
from beamloop.net.calls import Router
from beamloop.net.health import Health, answer_health
from beamloop.net.real import RealHost
from tests.api.support import Beamline, free_address, make_result, make_verdict, wait_until, writes_for

KNOBS = {
    "jet_um": KnobConfig((-200.0, 200.0), upset_s=0.0, kind="timing"),  # Otherwise a trial takes minutes.
    "dilution": KnobConfig((0.5, 64.0), lag_s=0.0),
    "nozzle_um": KnobConfig((10.0, 200.0), manual=True, start=50.0),
    "well": KnobConfig(),
    "sample": KnobConfig(lag_s=0.0),
}
START = {"jet_um": 0.0, "dilution": 2.0, "well": "A1", "sample": "a"}
RATE_HZ = 100


class Instrument:
    """`orders` holds the targets of every move, and None for every stop.

    No lane saves its frames. So its series are `recorded`, which lets the agent count them all the same.
    """

    def __init__(self, now=time.monotonic):
        self.values, self.targets, self.orders, self.move_s = dict(START), {}, [], 0.02
        self._now, self._until, self._stamp, self._armings = now, 0.0, 0, []
        self.arm()

    def arm(self):
        self.disarm()
        self._armings.append({"run": None, "began": None, "ended": None})

    def disarm(self):
        for arming in self._armings:
            arming["ended"] = arming["ended"] or self._now()

    def series(self):
        def captured(it):
            return int(((it["ended"] or self._now()) - it["began"]) * RATE_HZ) if it["began"] else 0

        return [
            Series(str(n), 0, captured(it), it["run"], bool(it["ended"]), recorded=True)
            for n, it in enumerate(self._armings)
        ]

    def assign(self, series, run):
        self._armings[int(series)].update(run=run, began=self._now())

    def read(self):
        if self.targets and self._now() >= self._until:
            self.values, self.targets = self.values | self.targets, {}
        return KnobReading(dict(self.values), bool(self.targets), str(self._stamp))

    def turn(self, targets):
        self._until, self._stamp, self.targets = self._now() + self.move_s, self._stamp + 1, dict(targets)

    def move(self, command, targets):
        self.orders.append(dict(targets))
        self.turn(targets)

    def stop(self, command):
        self.orders.append(None)
        self.read()
        self.targets = {}

    def stop_knobs(self, command, knobs):
        self.orders.append(None)
        self.read()
        self.targets = {knob: target for knob, target in self.targets.items() if knob not in knobs}


class Hutch(Beamline):
    """`shown` is a function that may change each result. A higher `jet_um` is better."""

    def __init__(self, folder, apis=1):
        super().__init__(folder, apis)
        address = free_address()
        self.cluster = replace(
            self.cluster,
            instrument=InstrumentConfig(address, address, KNOBS, readback_lag_s=0.0, counter_lag_s=0.0),
        )
        self.instrument, self.map, self.shown = Instrument(), EpochMap(), lambda result: result
        self.answering, self.hanging = True, False

    def __enter__(self):
        super().__enter__()

        async def begin():
            self._tasks["instrument"] = asyncio.create_task(self._serve_instrument())

        self._call(begin())
        return self

    def settled(self, after=-1):
        return wait_until(
            lambda: (it := self.map.current) and it.kind == "steady" and it.number > after and it
        )

    @contextmanager
    def without(self, name):
        self.stop(name)
        yield
        self.start(name)

    async def before_comparing(self):
        pass

    async def _serve_instrument(self):
        router = Router()
        serve_counter(router, self.instrument.series, self.instrument.assign)
        serve_knobs(router, self.instrument)
        async with RealHost("instrument").listen(self.cluster.instrument.counter, router):
            await asyncio.Event().wait()

    async def _agent(self, host, cluster, node):
        await agent_node.run(host, cluster, node)

    def _verdict(self, epoch, against):
        step = epoch.setting["jet_um"] - against.setting["jet_um"]
        call = "undecided" if not step or not self._frames(epoch) else "better" if step > 0 else "worse"
        return make_verdict(against.number, hit_rate=call, yield_=call)

    def _frames(self, epoch):
        return self.map.final_end(epoch) - epoch.first_frame

    def _result(self, epoch):
        earlier = [it for it in self.map.epochs[: epoch.number] if it.kind == "steady" and self._frames(it)]
        verdict = self._verdict(epoch, earlier[-1]) if earlier and epoch.kind == "steady" else Verdict()
        facts = {name: getattr(epoch, name) for name in ("kind", "setting", "cause", "warnings", "run")}
        facts["readback"] = self.instrument.values if epoch.kind == "transition" else {}
        mark = self.map.watermark
        facts["targets"] = mark.targets if mark and epoch.end_frame is None else {}
        state = "open" if epoch.end_frame is None else "final"
        result = make_result(
            self.version, epoch.number, state=state, verdict=verdict, experiment="first", **facts
        )
        coverage = Coverage(self._frames(epoch), self._frames(epoch), None)
        return self.shown(replace(result, edge=replace(result.edge, coverage=coverage)))

    async def _ledger(self, host, cluster, node):
        async def compare(query, _):
            await self.before_comparing()
            if not self.answering:
                raise Refused("Try again in a moment.")
            return messages.CompareAnswer(
                self._verdict(*(self.map.epochs[n] for n in (query.epoch, query.against)))
            )

        async def stay(query, _):
            indexed = int(100 * 1.5 ** self.map.epochs[query.epoch].setting["jet_um"])
            return messages.StayAnswer(Stay(9000, 9000, 0, 9000, indexed, indexed, indexed, indexed, None))

        async def summary(*_):
            await asyncio.sleep(5 * self.hanging)
            raise Refused("This ledger has no summaries.")

        router, written = Router(), 0
        router.call(messages.CompareQuery, compare)
        router.call(messages.SummaryQuery, summary)
        router.call(messages.StayQuery, stay)
        answer_health(router, Health)
        with closing(open_store(host, cluster)) as store:
            async with host.listen(node.address, router), asyncio.TaskGroup() as tasks:
                tasks.create_task(self.map.follow(host, store))
                while True:
                    await asyncio.sleep(0.03)
                    if self.publishing and self.map.current:
                        self.version += 1
                        results, writes = [self._result(it) for it in self.map.epochs[written:]], {}
                        for result in results:
                            writes |= writes_for(result, node.address)
                        with suppress(Unreachable):
                            await store.commit({}, writes)
                            written = results[-1].epoch
