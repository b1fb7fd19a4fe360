"""The list of conditions in virtual time: a real store, feed and watcher, beside a scripted beamline."""

import asyncio
import logging

import pytest
from msgspec.structs import replace

from beamloop.api.conditions import past
from beamloop.api.conditions.catalogue import KINDS
from beamloop.api.conditions.documents import Loss
from beamloop.api.documents import NodeReport
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.model.results import Coverage, NearMisses, Window
from beamloop.net.restarts import Restart
from tests.api.night import CLUSTER, RATE_HZ, Night
from tests.api.situations import situation_of
from tests.api.support import make_result


def stop_the_jet(night):
    night.second |= {"hits": 0, "no_jet": RATE_HZ}


def raise_the_threshold(night):
    night.move()
    night.second["hits"], night.near, night.warnings = 0, NearMisses(40, 0, 40), ("near misses: Many.",)


FAULTS = {
    "jet_off": stop_the_jet,
    "no_beam": lambda night: night.second.update(hits=0, no_beam=RATE_HZ),
    "threshold": raise_the_threshold,
    "edge_down": lambda night: night.states.update(edge1="silent"),
    "disk_filling": lambda night: setattr(night, "alarms", ("disk: It will be full in about 9 minutes.",)),
    "frames_dropped": lambda night: night.second.update(included=75),
    "no_frames": lambda night: setattr(night, "is_armed", False),
    "results_late": lambda night: setattr(night, "is_publishing", False),
}


@pytest.mark.parametrize("code", FAULTS)
def test_a_condition_begins_and_ends_with_its_cause_and_then_is_a_past_event(code, caplog):
    night, healthy = Night(), Night()
    caplog.set_level(logging.INFO, "beamloop.api.conditions")

    async def story():
        assert (await night.situation()).action.title == "No"
        FAULTS[code](night)
        assert await night.seconds_until([code]) < 8.5
        await asyncio.sleep(5)
        now = await night.situation()
        assert (now.action.level, now.past) == (KINDS[code].severity, ())
        assert (now.saving.level == "ok") == (code in ("jet_off", "no_beam", "threshold"))
        for name in ("second", "states", "alarms", "warnings", "near", "is_armed", "is_publishing"):
            setattr(night, name, getattr(healthy, name))
        assert await night.seconds_until([]) < 8.5
        await asyncio.sleep(2)
        for name in "ab":
            assert [it.code for it in (await night.situation(name)).past if it.code != "outage"] == [code]

    night.run(story)
    healthy.run(lambda: asyncio.sleep(0))
    logged = [it.state for it in caplog.records if getattr(it, "condition", "") == code]
    assert logged == ["began", "began", "ended", "ended"]


def test_a_cause_that_flickers_raises_nothing_and_ends_nothing():
    night = Night()

    async def flicker(expected):
        for state in ("silent", "ready") * 10:
            night.states["edge1"] = state
            await asyncio.sleep(1)
            assert await night.codes() == expected

    async def story():
        await flicker([])
        night.states["edge1"] = "silent"
        await night.seconds_until(["edge_down"])
        await flicker(["edge_down"])

    night.run(story)


@pytest.mark.parametrize("lost_s", [0, 7])
def test_after_an_outage_it_says_what_was_lost_until_somebody_acknowledges_it(lost_s):
    night = Night()

    async def story():
        night.second["included"] = 40  # Lost long before, so not by this outage.
        await asyncio.sleep(1)
        night.second["included"] = RATE_HZ
        await asyncio.sleep(30.5)
        assert (await night.situation()).aftermath.detail == "60 frames of that time were not saved."
        night.watchers["a"].acknowledge(1e12)
        night.states |= {"edge1": "silent", "edge2": "silent"}
        night.second["included"] = 0
        await asyncio.sleep(10)
        now = await night.situation()
        assert (now.saving.level, now.saving.title) == ("critical", "No, new frames are not saved")
        assert now.action.detail.startswith("No answer from edge1, edge2.")
        night.states, night.second["included"] = dict.fromkeys(night.states, "ready"), RATE_HZ
        await asyncio.sleep(15)
        assert (await night.situation()).aftermath.detail == "1,000 frames of that time were not saved."
        for place in range(
            len(night.windows) - 25 + lost_s, len(night.windows)
        ):  # The senders still had these.
            night.windows[place] = replace(night.windows[place], edge=Coverage(RATE_HZ, RATE_HZ, 1.0))
        await asyncio.sleep(3)
        now = await night.situation()
        assert [it.loss for it in now.past if it.code == "outage"] == [Loss(RATE_HZ * lost_s, 0)]
        assert (now.aftermath.detail == "Nothing was lost.") == (not lost_s)
        night.states["edge1"] = "silent"
        await night.seconds_until(["edge_down"])
        assert bool((await night.situation()).aftermath) == bool(lost_s)
        night.states["edge1"] = "ready"
        await night.seconds_until([])
        await asyncio.sleep(2)
        night.watchers["a"].acknowledge(1e12)
        await asyncio.sleep(2)
        assert [(it.past, it.aftermath) for it in [await night.situation(name) for name in "ab"]] == [
            ((), None)
        ] * 2
        stop_the_jet(night)
        await night.seconds_until(["jet_off"])
        night.second |= {"hits": 20, "no_jet": 0}
        await night.seconds_until([])
        assert [it.code for it in (await night.situation()).past] == ["jet_off"]

    night.run(story)


def test_a_restarted_api_keeps_the_beginning_and_the_past_even_if_the_store_was_away():
    night = Night()

    async def story():
        night.world.pause("store")
        await night.seconds_until(["results_late"])
        night.world.resume("store")
        await night.seconds_until([])
        stop_the_jet(night)
        await night.seconds_until(["jet_off"])
        await asyncio.sleep(5)
        before = await night.situation()
        for name in "ab":
            night.world.kill(name)
        night.world.start("a")
        await asyncio.sleep(5)
        assert await night.situation() == before and len(before.past) == 1

    night.run(story)


def test_a_list_that_cannot_be_renewed_is_not_given():
    night = Night()

    async def fail():
        raise Unreachable("No look succeeds.")

    async def story():
        night.reports = fail
        await asyncio.sleep(5)
        with pytest.raises(Unreachable, match="look at the nodes"):
            await night.situation()
        del night.reports
        assert await night.codes() == []

    night.run(story)


def test_the_oldest_events_give_way(monkeypatch):
    monkeypatch.setattr(past, "MOST_EVENTS", 4)
    night = Night()

    async def story():
        for state in ("silent", "ready") * 5:
            night.states["edge1"] = state
            await asyncio.sleep(5)
        entries = await open_store(reader := night.world.host("reader"), CLUSTER).scan(past.EVENT_PREFIX)
        assert (
            4 <= len(entries) <= 4 + 2
        )  # Of 20. Each process may add its two before it hears of the other's.
        assert past.events_among(entries)[-1].until_unix_s > reader.unix_time() - 7

    night.run(story)


def test_totals_go_on_through_epochs_and_the_disks_time_holds_still():
    night = Night()

    async def story():
        before, times_s = night.watchers["a"].totals.counts["hits"], set()
        for _ in range(20):
            await asyncio.sleep(0.5)
            night.move()
            await asyncio.sleep(1.5)
            times_s.add((await night.situation()).disk_time_left_s)
        assert night.watchers["a"].totals.counts["hits"] - before == 20 * 40
        assert times_s == {9000} and await night.codes() == []

    night.run(story)


NO_PARTNER = ("copies: No other node can take a second copy.",)


@pytest.mark.parametrize(
    ("nodes", "codes"),
    [
        ([("edge0", "edge", "starting", {}, NO_PARTNER), ("edge1", "edge", "silent")], ["not_saving"]),
        ([("edge0", "edge", "silent"), ("edge1", "edge", "silent")], ["edge_down"]),  # Results are fresh.
        ([("edge2", "edge", "retired"), ("w", "worker", "left")], []),
        ([("detector", "gateway", "silent")], ["gateway_down"]),
        ([("detector", "gateway", "silent"), ("detector1", "gateway", "ready")], ["node_down"]),
        (
            [("archive0", "archive", "silent"), ("broker0", "broker", "silent")],
            ["archive_unreachable", "indexing_stopped"],
        ),
        ([("archive0", "archive", "ready", {}, ("racks: All share a disk.",))], ["archive_setup"]),
        ([("archive0", "archive", "starting", {}, NO_PARTNER)], ["archive_unreachable"]),
        ([("store0", "store", "ready", {}, ("etcd is full",))], ["control_down"]),
        ([("ledger0", "ledger", "ready", {}, ("of a later release: text",))], ["other"]),
        ([("edge0", "broker", "ready", {}, (), (Restart(3.0, True),))], ["node_restarted"]),
        ([("edge0", "broker", "ready", {}, (), (Restart(1200.0, True),))], []),
    ],
)
def test_the_nodes_health_gives_the_cause_and_not_its_effects(nodes, codes):
    assert [it.code for it in situation_of([NodeReport(*it) for it in nodes]).conditions] == codes


@pytest.mark.parametrize(("has_jet", "codes"), [(True, ["jet_off"]), (False, [])])
def test_the_empty_part_of_a_chip_is_no_fault(has_jet, codes):
    whole = Coverage(100, 100, 1.0)
    windows = [Window(0, 0, 100, whole, whole, 0, 0, 0, lost_frames=100, no_jet=100)] * 30
    assert [it.code for it in situation_of(windows=windows, has_jet=has_jet).conditions] == codes


def test_a_dead_jet_shows_also_while_results_are_late():
    late, whole, none = make_result(), Coverage(100, 100, 1.0), Coverage(0, 100, 0.0)
    windows = [Window(0, 0, 100, whole, whole, 0, 0, 0, lost_frames=100, no_jet=100)] * 5
    windows += [Window(0, 0, 100, none, none, 0, 0, 0)] * 2
    late = replace(late, edge=replace(late.edge, stale=True))
    assert [it.code for it in situation_of((), late, windows=windows).conditions] == [
        "jet_off",
        "results_late",
    ]


def test_the_catalogue_is_in_order_of_severity_and_names_only_its_own_conditions():
    ranks = [["critical", "warning", "info"].index(kind.severity) for kind in KINDS.values()]
    assert ranks == sorted(ranks)
    assert {code for kind in KINDS.values() for code in kind.explained_by} <= KINDS.keys()


def test_the_answer_on_saving_gives_the_minutes_of_the_fullest_disk():
    nodes = [
        NodeReport(
            f"edge{n}",
            "edge",
            "ready",
            {"disk_time_left_s": 60 * n},
            ("Any words.",),
            alarm_codes=("disk_filling",),
        )
        for n in (12, 9)
    ]
    assert situation_of(nodes).saving.title == "Yes, but a disk is full in about 9 min"


def test_a_loss_that_has_been_acknowledged_asks_for_no_more_action():
    night = Night()

    async def story():
        night.alarms = ("lost: 3 batches have no copy left.",)
        await asyncio.sleep(10)
        night.watchers["a"].acknowledge(1e12)
        await asyncio.sleep(10)
        assert (await night.situation()).action.level != "critical"
        night.world.kill("b")
        night.world.start("b")
        await asyncio.sleep(5)
        now = await night.situation("b")
        assert [(it.code, it.severity) for it in now.conditions] == [("data_lost", "info")]
        assert (now.saving.title, now.past, now.aftermath) == ("Yes", (), None)
        night.alarms = ("lost: 4 batches have no copy left.",)
        await asyncio.sleep(1.1)
        assert (await night.situation("b")).action.level == "critical"
        night.alarms = ()  # As when the node that knows of it falls silent.
        await asyncio.sleep(10)
        now = await night.situation("b")
        assert ([it.code for it in now.past], now.aftermath) == (["data_lost"], None)

    night.run(story)


def test_a_threshold_that_makes_hits_of_noise_needs_attention():
    whole = Coverage(100, 100, 1.0)
    windows = [Window(0, 0, 100, whole, whole, hits=100, hits_refined=100, indexed=0)] * 30
    assert situation_of(windows=windows).action.level != "ok"
