"""Commands, hand changes, detector restarts and faults, all drawn from one seed.

Replay one with: pytest 'tests/control/test_seeded.py::test_no_fault_costs_a_right_answer[SEED]'
Set CONTROL_SEEDS to run more.
"""

import asyncio
import math
import os
from random import Random

import pytest

from beamloop.control.agent.command_log import CommandLog
from beamloop.control.agent.halting import FRESH_S
from beamloop.control.instrument import HALT_PREFIX
from beamloop.model.commands import HALT_AFTER_S
from tests.control.bench import Bench, read_decisions

BEAM_S = 15


async def steer(bench, random, replies, waits):
    while True:
        await asyncio.sleep(random.expovariate(1.5))
        change = random.choice(
            [{"set": {"jet_um": random.uniform(-50, 50)}}, {"step": {"dilution": 0.5}}, {"stop": True}]
        )
        command = bench.command(**change)
        wait = [bench.world.now(), math.inf]
        if command.stop:
            waits[HALT_PREFIX + command.id] = wait
        while (reply := await bench.steering.submit(command)).status == "unknown":
            pass
        wait[1] = bench.world.now()
        replies.append((command, reply))


async def meddle(bench, random, turns):
    instrument = bench.instrument
    while True:
        await asyncio.sleep(random.expovariate(0.4))
        instrument.move_s = random.choice([0.001, 0.05, 0.6])
        instrument.stalls_at = random.choice([None, None, None, 1.5])
        if random.random() < 0.3:
            instrument.restart(random.choice([0, 0.5]))
        elif not any(motion.ended > bench.world.now() for motion in instrument.motions):
            instrument.turn("dilution", random.uniform(1, 9))
            turns.append(instrument.motions[-1])


async def break_one(bench, random):
    world, names = bench.world, ["store0", "agent0", "agent1", "store0", "agent0", "agent1", "edge0"]
    name, for_s = random.choice(names), random.choice([0.05, 0.5, 1.0, 3.0])
    match random.choice(["kill", "power_loss", "pause", "partition", "wipe", "rollback"]):
        case "rollback":
            old = world.disks[name].snapshot()
            await asyncio.sleep(random.choice([0.1, 2.0]))
            world.rollback(name, old)
            await asyncio.sleep(for_s)
            world.start(name)
        case "pause":
            world.pause(name)
            await asyncio.sleep(for_s)
            world.resume(name)
        case "partition":
            others = random.sample([*names, "instrument", "client"], 2)
            cuts = world.partition([name], others, one_way=random.random() < 0.3)
            await asyncio.sleep(for_s)
            world.heal(cuts)
        case fault:
            getattr(world, fault)(name)
            await asyncio.sleep(for_s)
            world.start(name)


@pytest.mark.parametrize("seed", range(int(os.environ.get("CONTROL_SEEDS", 20))))
def test_no_fault_costs_a_right_answer(seed, monkeypatch):
    random = Random(seed)
    bench = Bench(seed, readback_lag_s=random.choice([0, 0.15]), counter_lag_s=random.choice([0, 0.08]))
    replies, turns, outdated_at = [], [], {}
    start = CommandLog._start

    def note_outdated(log, failure):
        """Either the agent or the gateway may find that a knob has been turned."""
        if failure and failure.code == "outdated" and not log._head.move.failure_code:
            outdated_at[log._head.move.command.id] = bench.world.now()
        start(log, failure)

    monkeypatch.setattr(CommandLog, "_start", note_outdated)
    waits, told = {}, []
    stop = bench.instrument.stop
    bench.instrument.stop = lambda name: (told.append((name, bench.world.now())), stop(name))

    async def story():
        people = [*(steer(bench, random, replies, waits) for _ in range(2)), meddle(bench, random, turns)]
        tasks = [asyncio.create_task(person) for person in people]
        while bench.world.now() < BEAM_S:
            await asyncio.sleep(random.expovariate(1))
            await break_one(bench, random)
        for task in tasks:
            task.cancel()
        await asyncio.sleep(6)

        assert bench.map.current.kind == "steady"
        assert bench.world.now() - bench.times(bench.map.current)[1] < 0.4
        for command, reply in replies:
            assert await bench.steering.submit(command) == reply
        accepted = [decision for decision in await read_decisions(bench.store) if decision.reply.order]
        assert [decision.reply.order for decision in accepted] == list(range(1, len(accepted) + 1))
        for decision in accepted:
            assert decision.state in ("settled", "failed")
            assert bench.map.epochs[decision.command.epoch + 1].cause == decision.command.id
        for name, time in told:
            if name in waits:  # A halt comes only while a stop waits overlong for its decision.
                assert waits[name][0] + HALT_AFTER_S <= time <= waits[name][1] + FRESH_S
        orders = {decision.command.id: decision.reply.order for decision in accepted}
        heard = [name for name, _ in bench.instrument.actuations]
        for halt in waits.keys() & heard:  # It comes once, and before every move that follows its stop.
            assert heard.count(halt) == 1
            order = orders.get(halt.removeprefix(HALT_PREFIX), math.inf)
            assert all(orders.get(name, 0) <= order for name in heard[: heard.index(halt)])
        made = [command for command, _ in bench.instrument.actuations if command not in waits]
        halted = set()  # The stops whose halts have done their work, since no earlier move came after them.
        for halt in waits.keys() & heard:
            name, since = halt.removeprefix(HALT_PREFIX), bench.instrument.actuations[heard.index(halt) :]
            if not any(targets and orders[it] < orders.get(name, 0) for it, targets in since):
                halted.add(name)
        assert made == [
            d.command.id
            for d in accepted
            if d.command.id in made
            or not (d.failure_code in ("stopped", "outdated") or d.command.id in halted)
        ]
        assert halted.isdisjoint(made)
        for decision in accepted:
            if decision.failure_code == "outdated" and decision.command.id not in made:
                # Somebody had turned a knob away from the move's epoch before the agent gave the move up.
                before = bench.map.epochs[decision.command.epoch].setting["dilution"]
                earlier = [turn for turn in turns if turn.began < outdated_at[decision.command.id]]
                assert any(abs(turn.source - before) <= 0.001 for turn in earlier)
        stored = type(bench.map)()
        stored.apply(await bench.store.scan("map/"), None)
        assert stored.epochs == bench.map.epochs

    bench.run(story)
