"""Which partner gets a second copy, and when, in virtual time."""

import asyncio

import pytest

from beamloop.config.cluster import Node
from beamloop.model.records import Kind, Records
from beamloop.net.calls import Caller
from beamloop.sim.virtual import World
from beamloop.storage.capacity import Limit
from beamloop.storage.peers import Peer
from beamloop.storage.second_copies import SecondCopies
from beamloop.storage.service import Storage
from beamloop.storage.space import Space
from beamloop.storage.writer import ASK_EVERY_S
from tests.storage.site import records_for


class Tier:
    def __init__(self, n_nodes, machines=None):
        self.world, self.storages = World(0), {}
        self.nodes = [
            Node(f"edge{n}", "edge", f"edge{n}:1", machines and machines[n]) for n in range(n_nodes)
        ]

    async def start(self):
        for node in self.nodes:
            self.world.start(node.name, lambda host, node=node: self._run(host, node))
        await asyncio.sleep(1)

    async def _run(self, host, node):
        self.storages[node.name] = storage = Storage(host, node, self.nodes)
        await storage.run()

    async def save_for(self, seconds):
        """On edge0, 50 times a second. Returns the longest that a save took."""

        async def save():
            began = self.world.now()
            await self.storages["edge0"].writer.save([records_for(0, 4)])
            return self.world.now() - began

        saves = []
        for _ in range(round(50 * seconds)):
            saves.append(asyncio.create_task(save()))
            await asyncio.sleep(0.02)
        return max(await asyncio.gather(*saves))


def test_a_partner_that_stops_is_left_quickly_even_when_copies_have_been_slow():
    tier = Tier(3)

    async def story():
        await tier.start()
        for name in ("edge1", "edge2"):
            tier.world.disks[name].sync_s = 0.15
        await tier.save_for(8)
        partner, other = tier.storages["edge0"].peers.partners()
        tier.world.pause(partner)
        tier.world.disks[other].sync_s = 0.001
        return await tier.save_for(2)

    assert tier.world.run(story()) < 0.3


def test_rows_stay_with_a_partner_that_has_no_room_for_pixels(monkeypatch):
    """Or those of all nodes would queue behind everybody's pixels, on the link of the last node that has such room."""
    tier = Tier(3)

    async def story():
        await tier.start()
        full = tier.storages["edge1"].log.space
        monkeypatch.setattr(Space, "trouble", property(lambda it: "The disk is full." * (it is full)))
        await asyncio.sleep(1)
        writer, whole = tier.storages["edge0"].writer, records_for(0, 4)
        assert await writer.save([whole]) in tier.storages["edge2"].log.batches
        rows = Records(Kind.ROWS, whole.run, whole.rows, whole.details)
        assert await writer.save([rows]) in tier.storages["edge1"].log.batches

    tier.world.run(story())


def test_a_partner_that_was_only_paused_gets_the_copies_again_within_a_second():
    tier = Tier(3)

    async def story():
        await tier.start()
        writer, partner = tier.storages["edge0"].writer, tier.storages["edge1"].log
        await writer.save([records_for(0, 4)])
        tier.world.pause("edge1")
        assert await writer.save([records_for(4, 4)]) in tier.storages["edge2"].log.batches
        tier.world.resume("edge1")
        await asyncio.sleep(0.7)
        assert await writer.save([records_for(8, 4)]) in partner.batches

    tier.world.run(story())


def test_a_node_that_stops_leaves_no_question_to_a_silent_partner_running():
    tier = Tier(2)

    async def story():
        await tier.start()
        tier.world.pause("edge1")
        writer = tier.storages["edge0"].writer
        saving = tier.world.host("edge0").spawn(writer.save([records_for(0, 4)]))
        await asyncio.sleep(1.5 * ASK_EVERY_S)
        (question,) = writer._pulses.values()
        saving.cancel()
        assert not question.done()
        (program := tier.world._running["edge0"]).cancel()
        await asyncio.wait([program, question])
        assert question.cancelled()

    tier.world.run(story())


@pytest.mark.parametrize("machines", ["aab", "aabb", "aaabbb"])
def test_a_stall_of_the_other_machine_does_not_put_both_copies_on_this_one(machines):
    tier, others = Tier(len(machines), machines), [f"edge{n}" for n, it in enumerate(machines) if it == "b"]

    async def story():
        await tier.start()
        for name in others:
            tier.world.pause(name)
        saving = asyncio.create_task(tier.save_for(1))
        await asyncio.sleep(0.7)
        for name in others:
            tier.world.resume(name)
        return await saving

    assert tier.world.run(story()) < 1.1  # A connection to a paused node is tried again after 1 s.
    assert not tier.storages["edge1"].log.batches


@pytest.mark.parametrize(("machines", "within_s"), [("aabb", 1.5), ("aabbcc", 0.3)])
def test_saving_goes_on_when_a_machine_of_several_nodes_loses_its_power(machines, within_s):
    tier = Tier(len(machines), machines)

    async def story():
        await tier.start()
        for name in ("edge2", "edge3"):
            tier.world.power_loss(name)
        return await tier.save_for(3)

    assert tier.world.run(story()) < within_s
    assert bool(tier.storages["edge1"].log.batches) == ("c" not in machines)


def test_a_dead_machine_of_four_nodes_delays_a_save_no_more_than_one_node_does():
    def longest_s(machines):
        tier = Tier(len(machines), machines)

        async def story():
            await tier.start()
            await tier.save_for(0.2)
            for node in (it for it in tier.nodes if it.machine == "b"):
                tier.world.power_loss(node.name)
            return await tier.save_for(2)

        return tier.world.run(story())

    # A late copy is judged every ASK_EVERY_S. Each further node that is tried costs three times that.
    assert longest_s("aaaabbbbcccc") < longest_s("abc") + ASK_EVERY_S


def test_repair_does_not_add_to_copies_that_are_merely_slow():
    tier = Tier(2)

    async def story():
        await tier.start()
        tier.world.disks["edge1"].sync_s = 0.8
        await tier.save_for(5)

    tier.world.run(story())
    assert tier.storages["edge0"].gauges()["repaired_batches_total"] == 0


def test_a_partner_that_has_just_come_back_is_given_time_to_start():
    tier, firsts = Tier(3), []

    async def story():
        await tier.start()
        tier.world.kill("edge1")
        await asyncio.sleep(5)
        tier.world.start("edge1")
        for wait_s in (2, 2):
            await asyncio.sleep(wait_s)
            firsts.append(tier.storages["edge0"].peers.partners()[0])

    tier.world.run(story())
    assert firsts == ["edge2", "edge1"]


def test_a_node_that_lacks_only_processor_time_stops_putting_copies_off(monkeypatch):
    tier, settled, take = Tier(2), [], Peer.take

    async def slowly(peer, *arguments):
        await asyncio.sleep(0.3)
        await take(peer, *arguments)

    monkeypatch.setattr(Peer, "take", slowly)
    monkeypatch.setattr(Caller, "path_is_free", True)

    async def story():
        await tier.start()
        storage = tier.storages["edge0"]
        copies, host = SecondCopies(storage.log, storage.writer), storage.log.host
        host.spawn(copies.run())
        storage.writer.crossing_at = host.now()  # One mistaken sign of a full network.
        for number in range(300):
            host.spawn(copies.save([records_for(4 * number, 4)], settled.append, lambda: None))
            await asyncio.sleep(0.02)
        return copies.capacity.limit

    assert tier.world.run(story()) == Limit.NONE
    assert all(settled) and len(settled) > 270
