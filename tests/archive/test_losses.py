"""An archive that comes back without its disks, in virtual time."""

import asyncio
from functools import partial

from beamloop.archive.losses import SAMPLE_BATCHES, Losses, _sample
from beamloop.config.cluster import Node
from beamloop.config.members import SIGNED_FORMAT
from beamloop.net.calls import Caller, Router
from beamloop.net.centre_reports import AskCentre, CentreNodes, CentreReports, keep_reporting
from beamloop.net.health import Health
from beamloop.storage.batchset import BatchSet
from tests.archive.test_trimming import QUOTA_BYTES, health_of
from tests.storage.site import Site, cluster_of


def site_with_a_ledger(archives=2, disk_gib=QUOTA_BYTES / 2**30):
    site = Site(archives=archives, disk_gib=disk_gib, hit_bytes=16_000)
    site.cluster = cluster_of([*site.cluster.node, Node("ledger", "ledger", "ledger:1")])

    async def hear_reports(host):
        CentreReports(host).register(router := Router())
        async with host.listen("ledger:1", router):
            await asyncio.Future()

    site.world.start("ledger", hear_reports)
    return site


def test_a_ledger_takes_no_report_in_the_name_of_an_edge_node():
    site = site_with_a_ledger()

    async def story():
        await site.start()
        site.world.start(
            "other", lambda host: keep_reporting(host, site.edges[0], site.cluster.nodes("ledger"), Health)
        )
        await asyncio.sleep(2)
        heard = await Caller(site.world.host("api"), "ledger:1").call(AskCentre(), CentreNodes, timeout_s=1)
        assert {it.name for it in heard.nodes} == {"archive0", "archive1"}

    site.world.run(story())


def test_the_centres_secret_cannot_report_for_a_dead_archive_node():
    site = site_with_a_ledger()

    async def story():
        await site.start()
        hosts, ledgers = site.world.hosts, site.cluster.nodes("ledger")
        hosts[ledgers[0].name].membership.archive_secret = b"the archive's secret"
        hosts[ledgers[0].name].membership.members.raise_format(SIGNED_FORMAT)
        await asyncio.sleep(2)
        for node in site.archives:
            await site.world.stop(node.name)
        for name, node in enumerate(site.archives):
            site.world.start(f"posing{name}", partial(posing, node, b"the archive's secret" * name))
        await asyncio.sleep(3)
        heard = await Caller(site.world.host("api"), "ledger:1").call(AskCentre(), CentreNodes, timeout_s=1)
        assert {it.name: bool(it.health) for it in heard.nodes} == {"archive0": False, "archive1": True}

    async def posing(node, secret, host):
        host.membership.archive_secret = secret
        await keep_reporting(host, node, site.cluster.nodes("ledger"), Health)

    site.world.run(story())


async def alarms_of(site, node):
    return [it for it in (await health_of(site, node)).alarms if it.startswith(("lost:", "archive:"))]


async def fill_and_empty(site, emptied, beam_s=5):
    await site.start()
    await site.beam(beam_s)
    await asyncio.sleep(2)
    for node in emptied:
        site.world.wipe(node.name)
        site.world.start(node.name)
    await asyncio.sleep(2)
    return await alarms_of(site, emptied[0])


def test_an_empty_archive_says_which_trimmed_pixels_are_lost_also_after_a_restart():
    site = site_with_a_ledger()

    async def story():
        empty, lost = await fill_and_empty(site, site.archives, beam_s=4)
        assert "came back empty" in empty and "Nothing is lost" not in empty
        with_pixels = site.holders(site.edges + site.archives)
        gone = [frame for frame in site.saved_at if frame % 3 == 0 and frame not in with_pixels]
        assert f"pixels of {len(gone)} frames" in lost
        assert f"from frame {min(gone)} of run 1 to frame {max(gone)} of run 1" in lost
        site.world.kill("archive0")
        site.world.start("archive0")
        await asyncio.sleep(2)
        assert await alarms_of(site, site.archives[0]) == [lost]

    site.world.run(story())


def test_an_empty_archive_says_so_when_the_edge_still_has_everything_and_then_falls_quiet():
    site = site_with_a_ledger(disk_gib=None)

    async def story():
        (alarm,) = await fill_and_empty(site, site.archives)
        assert "came back empty" in alarm and "Nothing is lost" in alarm
        await asyncio.sleep(60)
        assert not await alarms_of(site, site.archives[0])

    site.world.run(story())
    assert site.fewest_copies(site.archives) == 2


def test_one_replaced_disk_loses_nothing():
    site = site_with_a_ledger()
    (alarm,) = site.world.run(fill_and_empty(site, site.archives[:1]))
    assert "Nothing is lost" in alarm


def test_trimming_and_restarts_raise_no_alarm():
    site = site_with_a_ledger(archives=3)

    async def story():
        await site.start()
        for second in range(12):
            if second % 4 == 3:
                site.world.kill(name := site.archives[second // 4].name)
                site.world.start(name)
            for _ in range(5):
                await site.beam(0.2)
                assert not any(await asyncio.gather(*(alarms_of(site, it) for it in site.archives)))
        assert (await health_of(site, site.edges[0])).gauges["trimmed_bytes_total"]

    site.world.run(story())


def test_the_alarm_ends_as_soon_as_the_holders_answer_again_though_the_link_is_slow(monkeypatch):
    site = site_with_a_ledger(archives=3)
    monkeypatch.setattr(Losses, "measure", lambda *_: asyncio.sleep(30))

    async def story():
        await site.start()
        await site.beam(4)
        await asyncio.sleep(2)
        for node in site.archives[1:]:
            site.world.kill(node.name)
        await asyncio.sleep(3)
        (alarm,) = await alarms_of(site, site.archives[0])
        assert "Start archive1, archive2" in alarm
        for node in site.archives[1:]:
            site.world.start(node.name)
        for _ in range(40):
            await asyncio.sleep(0.05)
            alarms = await alarms_of(site, site.archives[0])
            assert not any("folders back" in it for it in alarms)
        assert not alarms

    site.world.run(story())


def test_the_sample_of_a_whole_shift_is_small_and_even():
    sample = list(_sample(BatchSet({1: [0, 3_000_000], 2: [5, 10, 20, 1_000_015]})))
    assert len(sample) <= SAMPLE_BATCHES + 4 and {(1, 0), (1, 2_999_999), (2, 5), (2, 1_000_014)} <= {*sample}
    assert 30 <= sum(batch.stream == 2 for batch in sample) <= 35


def test_an_archive_node_that_large_packets_do_not_reach_names_the_paths():
    site = site_with_a_ledger(disk_gib=None)

    async def story():
        await site.start()
        await site.beam(1)
        site.world.network.largest_bytes["archive1"] = 1500
        await site.beam(4)
        return (await health_of(site, site.archives[1])).alarms

    assert any("Large packets are lost between archive1" in it for it in site.world.run(story()))
