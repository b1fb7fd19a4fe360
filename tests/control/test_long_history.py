"""Old epochs and decisions are packed, and old entries of the control log forgotten, and nobody can tell."""

import asyncio
import random
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.config.members import OLD_EPOCHS_FORMAT
from beamloop.control import epoch_map, steering
from beamloop.control.agent import agent_leader, corrections, packing
from beamloop.control.agent.counter.forgotten_series import EPOCHS_A_LOOK, gaps_from, gaps_in
from beamloop.control.epoch_map import EpochMap, epoch_key, map_writes, revision_writes
from beamloop.control.epoch_pages import EPOCHS_A_PAGE
from beamloop.control.log import control_log
from beamloop.control.log.contents import FOLLOWS_KEY, ControlLogContents, Entry, NeedsWholeLog
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.expiry_record import ExpiryRecord
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.indexing import Indexing, Reindex, Revision
from beamloop.sim.seeded.standins import CELL
from beamloop.storage.client import LogClient
from tests.control.bench import Bench


class DictStore(dict):
    async def read(self, *, keys=(), prefixes=()):
        return {key: value for key, value in self.items() if key in keys or key.startswith(tuple(prefixes))}

    def pack(self, kept):
        known = self.read_map()
        while writes := asyncio.run(known.packing_writes(self, kept)):
            known.apply(writes, None)
            for key, value in writes.items():
                self.pop(key) if value is None else self.update({key: value})

    def read_map(self):
        (known := EpochMap()).apply(self, None)
        return known


def random_history(seed, count=950):
    """With empty epochs, runs that are left out, and epochs out of turn in some of those."""
    rng, epochs, run, frame, skipped = random.Random(seed), [], 1, 0, []
    while len(epochs) < count:
        if skipped and rng.random() < 0.03 and len(epochs) < count - 1:
            late_run = skipped.pop(rng.randrange(len(skipped)))
            epochs.append(Epoch(len(epochs), "transition", late_run, 0, 50, {}, out_of_turn=True))
        if rng.random() < 0.2:
            skipped += [run + 1] * (skips := rng.random() < 0.3)
            run, frame = run + 1 + skips, 0
        setting = {"sample": f"sample {len(epochs) // 300}", "jet_um": rng.random()}
        end = frame + rng.choice([0, 10, 1000])
        epochs.append(Epoch(len(epochs), rng.choice(["steady", "transition"]), run, frame, end, setting))
        frame = end
    return DictStore(map_writes(epochs, Watermark(run, frame, frame, 0.0, 1)))


@pytest.mark.parametrize("seed", range(3))
def test_a_packed_map_answers_as_the_same_epochs_in_a_list_do(seed):
    store = random_history(seed)
    store |= revision_writes(1, [Revision((3, 250, 251, 949), Indexing(version=1), "none")])
    plain = list(store.read_map().epochs)
    store.pack(kept=120)
    known = store.read_map()
    assert known.epochs.packed == 800 and epoch_key(799) not in store
    assert known.epochs == plain and plain[250].indexing.version == 1
    for run in range(plain[-1].run + 1):
        for frame in (0, 9, 10, 49, 50, 1005, 10**6):
            holders = [
                each for each in plain if each.run == run and each.first_frame <= frame < each.end_frame
            ]
            assert known.locate(run, frame) == next(iter(holders), None)
        later = (each for each in plain if each.run >= run)
        assert known.epochs.first_from_run(run) == min(later, key=lambda each: each.place)
    last_steady = {each.setting["sample"]: each for each in plain if each.kind == "steady"}
    assert {each.setting["sample"]: each for each in known.epochs.last_steady_of_each_sample()} == last_steady
    looks = range(0, len(plain), EPOCHS_A_LOOK // 2)
    assert {gap for first in looks for gap in gaps_from(known.epochs, first, ())} == set(gaps_in(plain, ()))


def test_one_packed_epoch_is_read_without_decoding_the_others_of_its_page(monkeypatch):
    (store := random_history(0)).pack(kept=120)
    known, decoded, decode = store.read_map(), [], EpochMap._decoded
    monkeypatch.setattr(EpochMap, "_decoded", lambda own, line: decoded.append(line) or decode(own, line))
    assert [known.epochs[number].number for number in (5, 199, 5, 640)] == [5, 199, 5, 640]
    assert len(decoded) == 3


def test_a_follower_hears_of_every_change_though_it_was_away_while_they_were_packed():
    store = random_history(0)
    epochs, follower = list(store.read_map().epochs), EpochMap()
    follower.apply(map_writes([*epochs[:130], replace(epochs[130], end_frame=None)], None), None)
    store.pack(kept=120)
    assert asyncio.run(follower.read_rest(store, [])) is None
    assert follower.apply(store, None).numbers == list(range(130, len(epochs)))
    assert follower.epochs == epochs and not follower.apply(store, None)
    revised = follower.apply(revision_writes(1, [Revision((7, 940), Indexing(version=1), "none")]), None)
    assert [(epoch.number, epoch.indexing.version) for epoch in revised] == [(7, 1), (940, 1)]


def test_a_field_of_a_later_build_is_kept_in_a_page():
    store = random_history(0)
    store[epoch_key(5)] = stored = msgspec.json.encode(
        msgspec.json.decode(store[epoch_key(5)]) | {"later": 1}
    )
    store.pack(kept=120)
    assert stored in epoch_map.unpacked_lines(store.read_map().epochs.pages[0].lines)


@pytest.fixture
def short_memory(monkeypatch):
    monkeypatch.setattr(packing, "RECENT", 10)
    monkeypatch.setattr(packing, "DECISIONS_A_PACKING", 5)
    monkeypatch.setattr(control_log, "REMEMBERED_ENTRIES", 20)


async def take_many_steps(bench):
    """Returns the first command and its reply."""
    bench.instrument.move_s = 0.01
    first = bench.command(step={"jet_um": 1.0})
    reply = await bench.steering.submit(first, "tester")
    await bench.settled(first.epoch)
    while len(bench.map.epochs) < EPOCHS_A_PAGE + 20:
        await bench.change(step={"jet_um": 1.0})
    await asyncio.sleep(12)
    return first, reply


def restart(bench, names, wiped):
    for name in names:
        bench.world.kill(name)
    for name in wiped:
        bench.world.wipe(name)
    for name in names:
        bench.world.start(name)


@pytest.mark.parametrize("wiped", [(), ("store0",), ("agent0", "agent1")])
def test_an_old_duplicate_never_applies_twice_whatever_is_restarted_or_lost(short_memory, monkeypatch, wiped):
    bench, entries_read = Bench(lane=False, recorded=True), []
    add = ControlLogContents.add

    async def story():
        first, reply = await take_many_steps(bench)
        assert bench.world.hosts["agent0"].membership.members.known.stored_format == OLD_EPOCHS_FORMAT
        assert len(await bench.store.scan(epoch_map.EPOCH_PREFIX)) <= 22
        assert len(await bench.store.scan(steering.PREFIX)) <= 15
        before = list(bench.map.epochs)
        monkeypatch.setattr(
            ControlLogContents, "add", lambda *both: (entries_read.append(both[1]), add(*both))
        )
        restart(bench, ["store0", "agent0", "agent1"], wiped)
        await asyncio.sleep(12)
        assert any(entry.sequence == 1 for entry in entries_read) == bool(wiped)
        assert await bench.steering.submit(first, "tester") == reply
        assert (await bench.send(id=first.id, step={"jet_um": 5.0})).code == "id_reused"
        after = await bench.change(step={"jet_um": 1.0}, after=first.id)
        assert after.setting["jet_um"] == before[-1].setting["jet_um"] + 1
        (fresh := EpochMap()).apply(await bench.store.scan(epoch_map.PREFIX), None)
        assert fresh.epochs.packed and fresh.epochs[: len(before) - 1] == before[:-1]
        numbers = range(len(fresh.epochs))
        entries = await bench.store.read(keys=epoch_map.keys_of_epochs(numbers))
        assert epoch_map.epochs_among(entries, numbers) == fresh.epochs

    bench.run(story)


def test_a_restarted_agent_does_not_read_the_ledgers_old_records_again(short_memory, monkeypatch):
    bench, asked_with, follow = Bench(lane=False, recorded=True), [], control_log.follow

    async def story():
        with closing(LogClient(bench.world.host("saver"), bench.cluster.nodes("edge"))) as log:
            batch = await log.save(ExpiryRecord(Place(0, 0), []).records())
        await asyncio.sleep(11)
        for _ in range(20):
            await bench.change(step={"jet_um": 1.0})
        await asyncio.sleep(12)
        monkeypatch.setattr(
            control_log, "follow", lambda *given: asked_with.append(batch in given[2]) or follow(*given)
        )
        restart(bench, ["store0", "agent0", "agent1"], ())
        await asyncio.sleep(3)
        assert asked_with and all(asked_with)

    bench.run(story)


def test_packed_epochs_are_indexed_again_up_to_a_limit_for_one_command(short_memory, monkeypatch):
    monkeypatch.setattr(corrections, "MAX_EPOCHS", 50)
    bench = Bench(lane=False, recorded=True)

    async def story():
        await take_many_steps(bench)
        assert "at most 50" in (await bench.send(reindex=Reindex(cell=CELL.text()))).reason
        await bench.change(reindex=Reindex(cell=CELL.text(), epochs=(3, 110)))
        (fresh := EpochMap()).apply(await bench.store.scan(epoch_map.PREFIX), None)
        for known in (fresh, bench.map):
            assert known.epochs.packed > 3 and known.epochs[3].cell == CELL.text()
            assert [epoch.number for epoch in known.epochs if epoch.indexing.version] == [3, 110]

    bench.run(story)


def test_nothing_is_packed_in_an_experiment_of_an_earlier_build_until_its_format_is_raised(
    short_memory, monkeypatch
):
    monkeypatch.setattr(agent_leader, "NEWEST_FORMAT", OLD_EPOCHS_FORMAT - 1)
    bench = Bench(lane=False, recorded=True)

    async def story():
        first, _ = await take_many_steps(bench)
        assert await bench.store.get(epoch_key(0)) and await bench.store.get(steering.command_key(first.id))

    bench.run(story)


def forgetful_log():
    contents = ControlLogContents()
    for sequence in range(1, 31):
        contents.add(Entry(1 + sequence // 16, 1 + 15 * (sequence // 16), sequence, {}, opened=5))
    return contents.without_entries_before(20, {})


def test_a_store_from_before_the_remembered_entries_needs_the_whole_log():
    contents = forgetful_log()
    assert [entry.sequence for entry in contents.after(27)] == [28, 29, 30]
    for question in (
        contents.after,
        contents.gap_after,
        lambda sequence: contents.require_own_past(sequence, 5),
    ):
        with pytest.raises(NeedsWholeLog):
            question(19)


@pytest.mark.parametrize(
    ("entry", "needs_whole_log"),
    [
        (Entry(1, 1, 7, {}, opened=5), False),  # A second copy of a forgotten one.
        (Entry(3, 31, 31, {}, opened=6), False),
        (Entry(1, 1, 7, {}, opened=4), True),  # Of another past.
        (Entry(9, 12, 12, {}, opened=6), True),  # A start from a backup.
        (Entry(9, 0, 0, {FOLLOWS_KEY: b"4"}, opened=6), True),  # An opening that knew nothing of ours.
    ],
)
def test_whatever_could_change_the_forgotten_history_needs_the_whole_log(entry, needs_whole_log):
    (contents := forgetful_log()).add(entry)
    assert contents.needs_whole_log == needs_whole_log
