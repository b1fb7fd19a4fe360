"""No run is used twice, whatever the archive knows of the past that the hutch has forgotten."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.agent.state import PermittedCounter
from beamloop.control.agent_node import Agent
from beamloop.control.instrument import MAX_UNCOUNTED_SERIES
from beamloop.control.lease import holder_in
from beamloop.control.log import control_log, restoring
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.other_pasts import highest_possible_run
from beamloop.control.log.watermarks import FILE
from beamloop.control.store import open_store
from beamloop.sim.virtual.world import VirtualHost
from tests.control.test_lost_hutch import EDGES, Site
from tests.control.test_one_history import CENTRE, HUTCH, alarms_of, stored_map
from tests.control.test_runs_without_agents import save_frames


def backup_of(site):
    return {name: site.world.disks[name].snapshot() for name in HUTCH}


def put_back(site, backup):
    for name, files in backup.items():
        site.world.kill(name)
        site.world.rollback(name, files)
    site.arm()


@pytest.mark.parametrize("survivor", ["a backup", "the identity"])
def test_an_archive_that_missed_a_run_does_not_let_it_be_used_again(survivor):
    site = Site()

    async def story():
        await site.take_a_run()
        backup = backup_of(site)
        for name in CENTRE:
            site.world.kill(name)
        site.arm()
        await asyncio.sleep(5)
        assert site.run_given == 2
        put_back(site, backup) if survivor == "a backup" else site.lose_hutch(EDGES)
        site.up(*CENTRE, *HUTCH)
        await asyncio.sleep(20)
        assert site.run_given > 2

    site.world.run(story())


def test_a_hutch_without_an_archive_uses_no_run_again():
    site = Site()
    site.cluster = replace(site.cluster, node=tuple(map(site.cluster.named, HUTCH)))

    async def story():
        site.up(*HUTCH), site.arm()
        await asyncio.sleep(5)
        backup = backup_of(site)
        site.arm()
        await asyncio.sleep(5)
        assert site.run_given == 2
        put_back(site, backup), site.up(*HUTCH)
        await asyncio.sleep(10)
        assert site.run_given > 2

    site.world.run(story())


def test_a_backup_with_runs_that_an_upgrade_has_left_out_uses_no_run_again(monkeypatch):
    site = Site()
    site.cluster = replace(site.cluster, node=tuple(map(site.cluster.named, HUTCH)))

    def permit_as_release_0_5_did(head, next_run):
        head.counter = PermittedCounter("a counter", next_run)

    async def story():
        with monkeypatch.context() as older:
            older.setattr("beamloop.control.agent.agent_leader.end_permit", permit_as_release_0_5_did)
            site.up(*HUTCH), site.arm()
            await asyncio.sleep(4)
        for agent in site.cluster.nodes("agent"):
            site.world.kill(agent.name), site.up(agent.name)
        await asyncio.sleep(5)
        backup, runs = backup_of(site), []
        for _ in range(2):
            put_back(site, backup), site.up(*HUTCH)
            await asyncio.sleep(4)
            runs.append(site.run_given)
        assert MAX_UNCOUNTED_SERIES < runs[0] < runs[1]

    site.world.run(story())


def test_archive_nodes_that_the_cluster_file_lacks_give_back_the_later_epochs():
    site = Site()
    added = MemberList(tuple(Member(site.cluster.named(name), Stage.ACTIVE) for name in CENTRE))
    whole, edge = site.cluster, site.edge

    def informed_edge(host, *arguments, **options):
        host.membership.members.learn(added)
        return edge(host, *arguments, **options)

    async def story():
        await site.take_a_run()
        backup = backup_of(site)
        site.arm()
        await asyncio.sleep(5)
        before = await site.epochs()
        put_back(site, backup)
        site.cluster, site.edge = replace(whole, node=tuple(map(whole.named, HUTCH))), informed_edge
        site.up(*HUTCH)
        await asyncio.sleep(20)
        assert (await site.epochs())[: len(before) - 1] == before[:-1]
        assert site.run_given > 2

    site.world.run(story())


@pytest.mark.parametrize("later_s", [10, 3600, 30 * 86_400])
def test_two_starts_from_one_undated_backup_share_no_run(later_s):
    first, second = (highest_possible_run(1, 0.0, 1.8e9 + it) for it in (0, later_s))
    assert abs(second - first) >= 10 * later_s


def test_a_recovery_goes_on_from_the_last_entry_before_one_that_the_archive_missed(monkeypatch):
    site, add = Site(), control_log.ControlLogContents.add

    async def story():
        before = await site.take_a_run()
        testimony, _ = await ControlLog(site.world.host("asker"), site.cluster.nodes("edge")).gather()
        missed = testimony.last.place[:2], testimony.last.sequence + 1
        for position in 2.0, 3.0:
            site.instrument.turn("jet_um", position)
            await asyncio.sleep(5)
        site.lose_hutch(EDGES)

        def add_others(testimony, entry):
            if (entry.place[:2], entry.sequence) != missed:
                add(testimony, entry)

        monkeypatch.setattr(control_log.ControlLogContents, "add", add_others)
        site.up(*CENTRE, *HUTCH)
        await asyncio.sleep(30)
        assert site.run_given > 1
        epochs = await site.epochs()
        assert epochs[: len(before) - 1] == before[:-1]
        assert before[-1].first_frame < epochs[len(before) - 1].end_frame <= moved_at()
        assert "another past" in str(await alarms_of(site, "agent0"))
        site.world.wipe("store0"), site.up("store0")
        assert (await site.epochs())[: len(epochs) - 1] == epochs[:-1]

    def moved_at():
        return site.instrument.armings[1].captured(site.instrument.motions[1].began)

    site.world.run(story())


def test_a_recovery_from_an_archive_that_missed_the_first_entry_begins_beyond_its_runs(monkeypatch):
    site, add = Site(), control_log.ControlLogContents.add

    async def story():
        await site.take_a_run()
        testimony, _ = await ControlLog(site.world.host("asker"), site.cluster.nodes("edge")).gather()
        missed = testimony.after(0)[0].place
        site.lose_hutch(EDGES)
        monkeypatch.setattr(
            control_log.ControlLogContents, "add", lambda self, it: it.place == missed or add(self, it)
        )
        site.up(*CENTRE, *HUTCH)
        await asyncio.sleep(30)
        assert site.run_given > 1
        epochs = await site.epochs()
        assert {epoch.run for epoch in epochs} == {site.run_given}
        assert "another past" in str(await alarms_of(site, "agent0"))
        monkeypatch.undo()
        site.world.wipe("store0"), site.up("store0")
        assert [it.run for it in await site.epochs()][: len(epochs)] == [it.run for it in epochs]

    site.world.run(story())


@pytest.mark.parametrize("has_entries", [False, True])
def test_the_watermark_of_a_node_that_was_not_put_back_stretches_no_epoch(monkeypatch, has_entries):
    site, add = Site(), control_log.ControlLogContents.add

    async def story():
        before = await site.take_a_run()
        backup = backup_of(site)
        testimony, _ = await ControlLog(site.world.host("asker"), site.cluster.nodes("edge")).gather()
        missed = testimony.last.place[:2], testimony.last.sequence + 1
        for position in 2.0, 3.0:
            site.instrument.turn("jet_um", position)
            await asyncio.sleep(5)
        moved_at = site.instrument.armings[1].captured(site.instrument.motions[1].began)
        later = backup_of(site)

        def add_others(testimony, entry):
            if (entry.place[:2], entry.sequence) != missed:
                add(testimony, entry)

        monkeypatch.setattr(control_log.ControlLogContents, "add", add_others)
        backup["edge2"] = later["edge2"] if has_entries else backup["edge2"] | {FILE: later["edge2"][FILE]}
        if has_entries:
            backup["edge1"] = later["edge1"]
        for name in CENTRE:
            site.world.kill(name)
        put_back(site, backup), site.up(*HUTCH)
        await asyncio.sleep(20)
        epochs = await site.epochs()
        assert site.run_given > 1
        assert before[-1].first_frame < epochs[len(before) - 1].end_frame <= moved_at
        # That watermark has a higher beat than any since. A lost store must not go back to it.
        mark = await watermark()
        site.world.wipe("store0"), site.up("store0")
        for _ in range(100):
            assert (await watermark()).frame >= mark.frame and (await watermark()).run == mark.run
            await asyncio.sleep(0.02)
        assert (await site.epochs())[: len(epochs) - 1] == epochs[:-1]

    async def watermark():
        return (await stored_map(open_store(site.world.host("reader"), site.cluster))).watermark

    site.world.run(story())


def test_a_start_that_wrote_nothing_takes_no_run_beyond_what_a_backup_allows_for(monkeypatch):
    site = Site()

    async def story():
        await site.take_a_run()
        backup = backup_of(site)
        for name in *HUTCH, *CENTRE, "instrument":
            site.world.kill(name)
        await asyncio.sleep(1000)
        with monkeypatch.context() as patch:  # The store is opened, but no agent gets as far as an entry.
            patch.setattr(Agent, "_serve", lambda *_: asyncio.Event().wait())
            site.up(*HUTCH)
            await asyncio.sleep(10)
        put_back(site, backup_of(site)), site.up(*HUTCH)
        await asyncio.sleep(10)
        used = site.run_given
        put_back(site, backup), site.up(*HUTCH)
        await asyncio.sleep(10)
        assert site.run_given > used > 10_000

    site.world.run(story())


async def term_after_a_start_from(site, backup, wait_s=20):
    put_back(site, backup), site.up(*HUTCH)
    await asyncio.sleep(wait_s)
    return holder_in(await open_store(site.world.host("reader"), site.cluster).get("lease/agent")).term


async def terms_before_and_after_putting_back(site):
    """A backup that is made now, with the archive away from then on."""
    backup = backup_of(site)
    for name in CENTRE:
        site.world.kill(name)
    await term_after_a_start_from(site, backup)
    return await term_after_a_start_from(site, backup_of(site)), await term_after_a_start_from(site, backup)


def test_a_backup_uses_no_term_again_so_the_versions_of_results_go_on_rising():
    site = Site()

    async def story():
        await site.take_a_run()
        return await terms_before_and_after_putting_back(site)

    forgotten, term = site.world.run(story())
    assert term > forgotten


def test_an_undated_backup_uses_no_term_again(monkeypatch):
    site = Site()

    async def story():
        with monkeypatch.context() as patch:
            patch.setattr(restoring, "OPENED_KEY", "agent/unread")
            await site.take_a_run()
        return await terms_before_and_after_putting_back(site)

    forgotten, term = site.world.run(story())
    assert term > forgotten


@pytest.mark.xfail(strict=True, reason="Terms leap no further than keeps versions exact in a browser.")
def test_a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again(monkeypatch):
    site, unix_time = Site(), VirtualHost.unix_time

    async def story():
        await site.take_a_run()
        put_back(site, backup_of(site))
        monkeypatch.setattr(VirtualHost, "unix_time", lambda host: unix_time(host) + 100 * 86_400)
        return await terms_before_and_after_putting_back(site)

    forgotten, term = site.world.run(story())
    assert term > forgotten


def test_nor_does_such_a_backup_that_is_put_back_a_day_later(monkeypatch):
    site, unix_time, days = Site(), VirtualHost.unix_time, [0]
    monkeypatch.setattr(VirtualHost, "unix_time", lambda host: unix_time(host) + days[-1] * 86_400)

    async def story():
        await site.take_a_run()
        days.append(100)
        await term_after_a_start_from(site, backup_of(site))
        backup = backup_of(site)
        forgotten, _ = await terms_before_and_after_putting_back(site)
        days.append(101)
        return forgotten, await term_after_a_start_from(site, backup)

    forgotten, term = site.world.run(story())
    assert term > forgotten


@pytest.mark.parametrize("store_restarts", [False, True])
def test_a_newer_backup_that_is_put_back_after_an_older_one_uses_no_term_again(store_restarts):
    site = Site()

    async def story():
        await site.take_a_run()
        for name in CENTRE:
            site.world.kill(name)
        older = backup_of(site)
        await asyncio.sleep(60)
        if store_restarts:
            site.world.kill("store0"), site.up("store0")
        await asyncio.sleep(4)
        newer = backup_of(site)
        return await term_after_a_start_from(site, older), await term_after_a_start_from(site, newer)

    forgotten, term = site.world.run(story())
    assert term > forgotten


@pytest.mark.parametrize("before_the_first_agent", [False, True])
def test_restores_that_are_seconds_apart_use_no_term_again(before_the_first_agent):
    site = Site()

    async def story():
        if before_the_first_agent:
            await asyncio.sleep(2)  # A time of 0 is none.
            site.up("store0", *EDGES)
            await asyncio.sleep(2)
        else:
            await site.take_a_run()
        backup = backup_of(site)
        for name in CENTRE:
            site.world.kill(name)
        await term_after_a_start_from(site, backup)
        return [await term_after_a_start_from(site, backup, wait_s=4) for _ in range(4)]

    terms = site.world.run(story())
    assert terms == sorted(set(terms))


@pytest.mark.parametrize("armed_first", [False, True])
def test_the_series_of_another_past_get_no_epochs(armed_first):
    site = Site()

    async def story():
        await site.take_a_run()
        backup = backup_of(site)
        site.instrument.restart()
        await asyncio.sleep(2)
        await save_frames(site, [theirs := site.run_given])
        await asyncio.sleep(5)
        for name in CENTRE:
            site.world.kill(name)
        put_back(site, backup)
        if not armed_first:
            site.instrument.series = list
        site.up(*HUTCH)
        await asyncio.sleep(10)
        site.up(*CENTRE)
        await asyncio.sleep(40)
        site.arm()
        await asyncio.sleep(5)
        assert "another past" in str(await alarms_of(site, "agent0"))
        runs = {epoch.run for epoch in await site.epochs()}
        assert site.run_given in runs
        assert theirs not in runs

    site.world.run(story())


def test_two_starts_from_one_backup_share_no_run_though_the_clock_stands_still(monkeypatch):
    monkeypatch.setattr(VirtualHost, "unix_time", lambda _: 1.8e9)
    site, runs = Site(), set()
    site.cluster = replace(site.cluster, node=tuple(map(site.cluster.named, HUTCH)))

    async def story():
        site.up(*HUTCH), site.arm()
        await asyncio.sleep(5)
        backup = backup_of(site)
        for _ in range(2):
            put_back(site, backup), site.up(*HUTCH)
            await asyncio.sleep(10)
            runs.add(site.run_given)
        assert len(runs) == 2

    site.world.run(story())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A clock that goes back with the folders looks right."
)
def test_a_backup_that_is_put_back_with_its_clock_uses_no_run_again(monkeypatch):
    site, unix_time = Site(), VirtualHost.unix_time
    site.cluster = replace(site.cluster, node=tuple(map(site.cluster.named, HUTCH)))

    async def story():
        site.up(*HUTCH), site.arm()
        await asyncio.sleep(5)
        backup = backup_of(site)
        for _ in range(90):
            site.instrument.restart()
            await asyncio.sleep(0.2)
        used = site.run_given
        monkeypatch.setattr(VirtualHost, "unix_time", lambda host: unix_time(host) - 18)
        put_back(site, backup), site.up(*HUTCH)
        await asyncio.sleep(10)
        assert site.run_given > used

    site.world.run(story())
