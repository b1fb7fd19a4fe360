"""Each shot is in the one run of its acquisition, and has its true number or no tag, whatever befalls the machines.

Each seed draws a detector, acquisitions of any length and gap, and faults. Coordinators and boards are real, time is
virtual, and there are no pixels. A frame's pulse id names its shot.
"""

import asyncio
import math
import os
from collections import defaultdict
from functools import partial
from random import Random
from types import SimpleNamespace

import pytest

from beamloop.adapters.gateway.serving import alongside
from beamloop.adapters.sls.coordinator import Coordinator
from beamloop.adapters.sls.handover import RingFrame, TakeFrames
from beamloop.adapters.sls.header import TICKS_HZ, Part
from beamloop.adapters.sls.reports import Arrival, Event, part_report, report_of
from beamloop.adapters.sls.ring import Layout, Ring
from beamloop.adapters.sls.shared_runs import SharedRuns
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.control.log.claims import ClaimBoard
from beamloop.model.records import PHASE_UNKNOWN
from beamloop.net.calls import Router
from beamloop.sim.virtual import World
from tests.adapters.sls import CELL_15
from tests.adapters.test_jungfrau_stream import emptied
from tests.adapters.turns_of_0_7 import TurnsOf07

RATE_HZ, EDGES = 50, ("edge0", "edge1", "edge2")
HABITS = "numbers run on", "set back with an id", "set back"
FAULTS = "stall", "death", "receiver", "cut", "edge"


class Site:
    """`frames` has, by shot, what the lanes were given. `due` has the shots that reached a gateway which lived on."""

    def __init__(self, seed, n_machines=None, n_ports=1):
        self.world, self.random, self.n_ports = World(seed), (random := Random(seed)), n_ports
        self.names = [f"gateway{n}" for n in range(n_machines or random.choice([2, 3]))]
        self.habit = random.choice(HABITS)
        self.begins_anew, self.delay_s = random.random() < 0.5, random.choice([0, 0.003, 0.5])
        counters = [f"{name}:1" for name in self.names]
        self.cluster = Cluster(
            DetectorConfig("", RATE_HZ, stream_delay_s=0.02),
            InstrumentConfig(counters[0], standby_counters=tuple(counters[1:])),
            IndexingConfig("", at_hutch=False),
            tuple(Node(name, "edge", f"{name}:1") for name in EDGES),
        )
        self.machines, self.shots, self.frames, self.due = {}, [], defaultdict(list), {}
        self.deaf, self.firsts, self.first_number, self.n_acquisitions = (
            set(),
            {},
            random.choice([1, 7001]),
            0,
        )
        self.short = set()  # The ports whose modules have stopped before the others.
        self.old = set()  # The places of the gateways that are of release 0.7.
        self.edges_have_boards, self.is_in_first_turn = True, False
        self.n_lost, self.lacks_last = 0, False  # The first frames that nobody catches, and port 1's last.
        self.n_ends, self.last_period_s = 1, 1 / RATE_HZ

    async def edge(self, host):
        router = Router()
        if self.edges_have_boards:
            ClaimBoard(host).add_routes(router)
        async with host.listen(f"{host.name}:1", router):
            await asyncio.Future()

    async def gateway(self, place, host):
        ring, pipes = (
            Ring(Layout(self.n_ports, 4, 1000, 8, 1, len(self.names), RATE_HZ)),
            [bytearray() for _ in range(self.n_ports)],
        )
        os.close(ring.descriptor)
        kind, ring.clear_at[:] = TurnsOf07 if place in self.old else SharedRuns, math.inf
        shared = kind(host, self.cluster, place, self.n_ports) if len(self.names) > 1 else None
        coordinator = Coordinator(host, ring, [partial(emptied, pipe) for pipe in pipes], shared)
        self.machines[place] = SimpleNamespace(
            pipes=pipes, now=host.now, backlog=None, coordinator=coordinator
        )
        router = Router()
        if shared:
            shared.add_routes(router)
        async with host.listen(f"{host.name}:1", router), alongside(coordinator.run()):
            while True:
                for message in (await coordinator.answer(TakeFrames(0, []))).messages:
                    if isinstance(message, RingFrame):
                        self.frames[message.pulse_id - 1].append(message)

    def send(self, place, port, part=None, shot=None, published_after=math.inf):
        if (
            not (machine := self.machines.get(place))
            or (place, port) in self.deaf
            or (part and port in self.short)
        ):
            return
        if machine.backlog is not None:
            machine.backlog.append((port, part, shot))
        elif part:
            arrival = Arrival(
                shot % 1000, machine.now(), min(published_after, machine.now() - 0.02), -1, shot + 1
            )
            machine.pipes[port] += part_report(part, arrival)
            self.due[shot] = place
        else:
            machine.pipes[port] += report_of(Event.END)

    async def acquire(self, count):
        self.firsts, file_index = {}, self.n_acquisitions * (self.habit == "set back with an id")
        await asyncio.sleep(self.delay_s)  # Until the first trigger.
        for index in range(count):
            place, number = (
                (index if self.begins_anew else len(self.shots)) % len(self.names),
                self.first_number + index,
            )
            ticks = round((self.delay_s + index / RATE_HZ) * TICKS_HZ)
            for port in range(self.n_ports * (index >= self.n_lost)):
                if port and self.lacks_last and index == count - 1:
                    continue
                header = number, number - self.firsts.setdefault(place, number), 1, ticks, CELL_15, file_index
                self.send(
                    place, port, Part(1, 3, 16, (1, self.n_ports), (1, 4), port, 0, *header), len(self.shots)
                )
            self.is_in_first_turn = index < min(len(self.names), count - 1)
            self.shots.append((self.n_acquisitions, index))
            await asyncio.sleep(1 / RATE_HZ if index < count - 1 else self.last_period_s)
        for place in [*range(len(self.names))] * self.n_ends:
            for port in range(self.n_ports):
                self.send(place, port)
        self.n_acquisitions += 1
        self.first_number += count * (self.habit == "numbers run on")

    async def suffer(self, fault, place, lasts_s):
        name = (EDGES if fault == "edge" else self.names)[place]
        if fault == "stall":
            machine = self.machines[place]
            machine.backlog, since = [], machine.now()
            self.world.pause(name)
            await asyncio.sleep(lasts_s)
            backlog, machine.backlog = machine.backlog, None
            for message in backlog:
                self.send(place, *message, since)
            self.world.resume(name)
        elif fault == "death":
            self.world.power_loss(name)
            del self.machines[place]
            self.due = {shot: at for shot, at in self.due.items() if at != place}
            await asyncio.sleep(lasts_s)
            self.world.start(name)
        elif fault == "receiver":
            self.deaf = {(place, port) for port in range(self.n_ports)}
            await asyncio.sleep(lasts_s)
            while self.is_in_first_turn:  # That costs the tags: see below.
                await asyncio.sleep(1 / RATE_HZ)
            self.deaf = set()
            self.firsts.pop(place, None)
        elif fault == "cut":
            self.world.partition([name], [*(it for it in self.names if it != name), EDGES[place]])
            await asyncio.sleep(lasts_s)
            self.world.heal()
        else:
            self.world.power_loss(name)
            await asyncio.sleep(lasts_s)
            self.world.start(name)

    async def draw_faults(self, kinds):
        for _ in range(3 * bool(kinds)):
            await asyncio.sleep(self.random.uniform(0.1, 4))
            place = self.random.randrange(len(self.names))
            await self.suffer(self.random.choice(kinds), place, self.random.choice([0.3, 0.6, 2, 5]))

    async def draw_acquisitions(self):
        for _ in range(12):
            count = self.random.choice([1, 2, 3, 4, 7, 25, 61, 150])
            await self.acquire(count)
            await asyncio.sleep(self.random.choice([0.2, 0.2, 0.5, 2]))

    async def draw_quick_acquisitions(self, loses):
        """Short ones follow each other at once, and the timestamps of their first frames differ a little."""
        random, delay_s, self.last_period_s = self.random, self.delay_s, 0.001
        for _ in range(30):
            self.delay_s, self.n_ends = delay_s + random.uniform(0, 0.001), random.choice([1, 1, 2])
            self.n_lost, self.lacks_last = loses * random.choice([0, 1]), loses and random.random() < 0.3
            await self.acquire(random.choice([1, 1, 1, 2, 2, 3, 4, 14, 61]))
            await asyncio.sleep(random.choice([0.002, 0.005, 0.02, 0.4]))

    def check_tags(self):
        self.frames.pop(-1, None)  # Frames that are listed as missing have no pulse id.
        for shot, (frame,) in self.frames.items():
            assert frame.tag == PHASE_UNKNOWN or frame.number == self.shots[shot][1], self.shots[shot]

    def play(self, story):
        async def whole():
            for name in EDGES:
                self.world.start(name, self.edge)
            for place, name in enumerate(self.names):
                self.world.start(name, partial(self.gateway, place))
            await asyncio.sleep(0.5)
            await story()
            await asyncio.sleep(15)

        self.world.run(whole())
        return self

    def check(self):
        """Returns the acquisitions whose frames have no tags."""
        assert self.due.keys() <= self.frames.keys(), "a frame was thrown away"
        runs, untagged = defaultdict(set), set()
        for shot, (frame, *again) in self.frames.items():
            acquisition, index = self.shots[shot]
            runs[acquisition].add((frame.key, frame.number - index))
            assert not again
            if frame.tag == PHASE_UNKNOWN:
                untagged.add(acquisition)
                assert 0 <= frame.number - index < len(self.names), f"{acquisition} lacks room for a shot"
            else:
                assert frame.number == index, f"{acquisition} has wrong tags"
        assert all(len(own) == 1 for own in runs.values()), f"an acquisition is split: {runs}"
        assert len({min(own)[0] for own in runs.values()}) == len(runs), f"acquisitions share a run: {runs}"
        return untagged


def drawn(seed, kinds):
    site = Site(seed)
    return site.play(lambda: asyncio.gather(site.draw_acquisitions(), site.draw_faults(kinds)))


@pytest.mark.parametrize("kinds", [(), *((it,) for it in FAULTS), FAULTS], ids=" ".join)
@pytest.mark.parametrize("seed", range(12))
def test_each_shot_is_in_one_run_with_its_true_tag_or_none(seed, kinds):
    drawn(seed, kinds).check()


def drawn_quickly(seed, kinds, loses=False):
    site = Site(seed, 1 + seed % 3, n_ports=1 + loses)
    kinds = kinds if len(site.names) > 1 else ()
    return site.play(lambda: asyncio.gather(site.draw_quick_acquisitions(loses), site.draw_faults(kinds)))


@pytest.mark.parametrize("kinds", [(), ("stall",)], ids=" ".join)
@pytest.mark.parametrize("seed", range(12))
def test_so_it_is_if_short_acquisitions_follow_each_other_at_once(seed, kinds):
    drawn_quickly(seed, kinds).check()


@pytest.mark.parametrize("kinds", [(), FAULTS], ids=" ".join)
@pytest.mark.parametrize("seed", [*range(9), 256])
def test_no_tag_is_wrong_however_often_first_and_last_frames_are_lost(seed, kinds):
    drawn_quickly(seed, kinds, loses=True).check_tags()


@pytest.mark.parametrize("fault", ["stall", "cut", "edge"])
@pytest.mark.parametrize("edges_have_boards", [True, False])
@pytest.mark.parametrize("place", range(3))
def test_a_passing_fault_at_the_start_costs_no_tag(place, edges_have_boards, fault):
    site = Site(0, 3)
    site.first_number, site.delay_s = 7001, 0.003
    site.edges_have_boards = edges_have_boards or fault == "cut"
    assert not site.play(lambda: asyncio.gather(site.suffer(fault, place, 2), site.acquire(200))).check()
    assert len(site.frames) == 200


def dead_ports_after(*deaf):
    """What each of two machines wants masked, after one acquisition for each set of (machine, port)."""
    site, dead = Site(0, 2, n_ports=2), []

    async def story():
        for site.deaf in deaf:
            await site.acquire(8 * RATE_HZ)
            dead.append([machine.coordinator.dead_ports for machine in site.machines.values()])

    site.play(story)
    return dead


def test_all_machines_know_a_port_that_one_of_them_lacks():
    assert dead_ports_after({(0, 1)}, set()) == [[{1}, {1}], [set(), set()]]


def test_machines_that_lack_different_ports_do_not_mask_the_whole_detector():
    assert dead_ports_after({(0, 0), (1, 1)}, {(0, 0)}) == [[None, None], [{0}, {0}]]


def test_a_machine_that_gets_no_more_frames_keeps_no_port_masked():
    silent = {(0, 0), (0, 1)}
    assert dead_ports_after({(0, 0)}, silent, silent, silent)[-1][1] == set()


def losing_the_first_frame(n_machines, habit, n_before, first_number=7001):
    site = Site(0, n_machines)
    site.habit, site.first_number, site.begins_anew, site.delay_s = habit, first_number, True, 0.5

    async def story():
        for _ in range(n_before):
            await site.acquire(20)
            await asyncio.sleep(2)
        site.deaf, acquiring = {(0, 0)}, asyncio.create_task(site.acquire(20))
        await asyncio.sleep(0.51)
        site.deaf, site.firsts = set(), {}
        await acquiring
        for _ in range(2):
            await asyncio.sleep(2)
            await site.acquire(20)

    return site.play(story)


@pytest.mark.parametrize("first", [1, 7001])
@pytest.mark.parametrize("n_before", [0, 2])
@pytest.mark.parametrize("habit", HABITS)
@pytest.mark.parametrize("n_machines", [1, 2, 3])
def test_a_first_frame_that_no_receiver_caught_shifts_no_tag(n_machines, habit, n_before, first):
    site = losing_the_first_frame(n_machines, habit, n_before, first)
    tagged = {shot: frame for shot, (frame,) in site.frames.items() if frame.tag != PHASE_UNKNOWN}
    assert len(site.frames) == len(site.shots) - 1
    assert all(frame.number == site.shots[shot][1] for shot, frame in tagged.items())
    sound = {*range(n_before), n_before + 1, n_before + 2}
    if first != 1:
        sound = sound - {0} if habit == "numbers run on" else set()
    assert {site.shots[shot][0] for shot in tagged} == sound


@pytest.mark.parametrize("n_machines", [1, 2])
@pytest.mark.parametrize("is_uneven", [False, True])
def test_a_number_that_is_left_out_may_be_a_lost_frame_even_after_an_uneven_stop(n_machines, is_uneven):
    site = Site(0, n_machines, n_ports=2)
    site.habit, site.first_number, site.begins_anew, site.delay_s = "numbers run on", 1, True, 0.5

    async def story():
        acquiring = asyncio.create_task(site.acquire(21))
        await asyncio.sleep(0.5 + 19.5 / RATE_HZ)
        site.short = {1} if is_uneven else set()
        await acquiring
        site.short, site.first_number = set(), site.first_number + 1
        await asyncio.sleep(2)
        await site.acquire(20)

    assert site.play(story).check() == {1}


@pytest.mark.parametrize("n_machines", [1, 2, 3])
@pytest.mark.parametrize("habit", HABITS)
def test_a_restart_of_every_gateway_and_board_between_two_acquisitions_costs_no_tag(n_machines, habit):
    site = Site(0, n_machines)
    site.habit, site.first_number, site.delay_s = habit, 7001 if habit == "numbers run on" else 1, 0.5

    async def story():
        await site.acquire(20)
        await asyncio.sleep(4)
        restarts = [site.suffer("death", place, 1) for place in range(n_machines)]
        await asyncio.gather(*restarts, *(site.suffer("edge", place, 1) for place in range(len(EDGES))))
        await asyncio.sleep(2)
        await site.acquire(20)

    assert site.play(story).check() == ({0} if habit == "numbers run on" else set())


@pytest.mark.xfail(strict=True, reason="Nobody has seen the number of a frame that no receiver caught.")
def test_a_first_frame_that_no_receiver_caught_is_listed_as_missing():
    losing_the_first_frame(2, "numbers run on", 1).check()


@pytest.mark.xfail(strict=True, reason="Only the dead machine has seen the number of the last frame.")
def test_the_last_frame_of_an_acquisition_is_listed_as_missing_though_its_machine_has_died():
    site = Site(0, 2)
    site.begins_anew, site.delay_s = True, 0

    async def story():
        acquiring = asyncio.create_task(site.acquire(20))
        await asyncio.sleep(10 / RATE_HZ)
        await asyncio.gather(site.suffer("death", 1, 2), acquiring)

    assert max(frame.number for (frame,) in site.play(story).frames.values()) == 19


def test_an_acquisition_of_fewer_frames_than_machines_takes_no_frame_of_the_next():
    site = Site(0, 2)
    site.habit, site.first_number, site.begins_anew, site.delay_s = "set back", 1, True, 0.5

    async def story():
        stalling = asyncio.create_task(site.suffer("stall", 1, 5))
        for count in 1, 3:
            await site.acquire(count)
        await stalling

    site.play(story).check()


def test_a_machine_that_is_held_up_does_not_go_back_to_a_short_acquisition_that_it_has_passed():
    site = Site(0, 2)
    site.habit, site.first_number, site.begins_anew, site.delay_s = "set back", 1, True, 0.5

    async def story():
        stalling = asyncio.create_task(site.suffer("stall", 1, 5))
        for count in 1, 4, 3:
            await site.acquire(count)
        await stalling

    site.play(story).check()


def test_numbers_that_are_set_back_after_a_single_frame_do_not_pass_for_running_on():
    site = Site(0, 2)
    site.habit, site.first_number, site.begins_anew, site.delay_s = "set back with an id", 7001, True, 0.003

    async def story():
        await site.acquire(1)
        await asyncio.sleep(4)
        await asyncio.gather(site.suffer("stall", 0, 2), site.acquire(7))

    assert 1 not in site.play(story).check()


def test_nor_do_they_after_one_frame_for_each_machine():
    site = Site(0, 3)
    site.habit, site.first_number, site.begins_anew, site.delay_s = "set back", 7001, True, 0.5

    async def story():
        await site.acquire(3)
        await asyncio.sleep(4)
        await asyncio.gather(site.suffer("stall", 0, 2), site.suffer("stall", 1, 2), site.acquire(7))

    site.play(story).check()


@pytest.mark.parametrize("seed", range(3))
def test_short_acquisitions_that_run_on_from_a_long_one_keep_their_tags(seed):
    site = Site(seed, 3)
    site.habit, site.first_number, site.begins_anew = "numbers run on", 1, True
    site.last_period_s = 0.005

    async def story():
        for count in 14, *[1, 2] * 10:
            site.delay_s = 0.001 * count
            await site.acquire(count)
            await asyncio.sleep(0.4 * (count > 1))

    assert not site.play(story).check()


@pytest.mark.parametrize("old", [{0}, {1}, {0, 1}, {0, 2}, {2}], ids=str)
@pytest.mark.parametrize("seed", range(4))
def test_gateways_of_release_0_7_beside_new_ones_split_no_acquisition(seed, old):
    site = Site(seed, max(2, len(old) + 1, max(old) + 1))
    site.old, site.edges_have_boards, site.first_number = old, seed % 2, 1

    async def story():
        for count in 25, 61, 7, 150, 26:
            await site.acquire(count)
            await asyncio.sleep(1.2)

    site.play(story).check()
    assert len(site.frames) == len(site.shots)


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0)], ids=str)
def test_the_gateways_are_upgraded_in_turn_within_acquisitions_and_between_them(order):
    site = Site(0, 3)
    site.old, site.habit, site.first_number, site.delay_s = {0, 1, 2}, "numbers run on", 1, 0

    async def story():
        for place in order:
            acquiring = asyncio.create_task(site.acquire(200))
            await asyncio.sleep(1)
            site.old.remove(place)
            await asyncio.gather(site.suffer("death", place, 1), acquiring)
            await asyncio.sleep(1.2)
            await site.acquire(50)
            await asyncio.sleep(1.2)

    assert not site.play(story).check()


@pytest.mark.xfail(strict=False, reason="It takes a race of two ballots, which this draw may come to miss.")
def test_a_machine_that_is_held_up_does_not_exchange_two_acquisitions_with_the_same_headers():
    drawn_quickly(157, ("stall",)).check()


@pytest.mark.xfail(strict=True, reason="A port that lacks a whole acquisition counts one fall too few.")
def test_a_held_up_gateway_does_not_join_a_single_shot_that_one_port_lacks_with_the_next_acquisition():
    site = Site(0, 1, n_ports=2)
    site.habit, site.first_number, site.delay_s, site.last_period_s = "set back", 1, 0, 0.001

    async def story():
        await site.acquire(2)
        stalling = asyncio.create_task(site.suffer("stall", 0, 2))
        await asyncio.sleep(0.1)
        for site.lacks_last, count in (True, 1), (False, 20):
            await site.acquire(count)
        await stalling

    site.play(story).check()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The missed end and the passed one cancel.")
def test_a_machine_that_has_missed_one_end_gives_no_wrong_tag_after_a_single_shot():
    site = Site(0, 3)
    site.habit, site.first_number, site.begins_anew = "numbers run on", 1, True
    site.delay_s, site.last_period_s, send = 0.0, 0.005, site.send

    async def story():
        await site.acquire(14)
        await asyncio.sleep(1)
        site.send = lambda place, *rest: place == 1 or send(place, *rest)
        await site.acquire(1)
        site.send = send
        await asyncio.sleep(2)
        await site.acquire(1)
        await site.acquire(2)

    site.play(story).check_tags()
