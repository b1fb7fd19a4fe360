"""What is said of lost frames follows from the frames, whoever was watching and whatever the clocks say."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.api.conditions import past
from beamloop.api.conditions.answers import loss_text
from beamloop.api.conditions.documents import Event, Loss
from beamloop.api.documents import NodeReport
from beamloop.api.feed import Feed
from beamloop.api.result_index import ResultIndex
from beamloop.control.agent.counter.counting import NOTHING_SAVED
from beamloop.control.store import open_store
from beamloop.ledger.publishing import published
from beamloop.model.results import Coverage, Window
from beamloop.net.restarts import Restart
from tests.api.night import CLUSTER, RATE_HZ, Night
from tests.api.situations import situation_of
from tests.api.support import make_result


async def lose(night, seconds, included=0):
    night.second["included"] = included
    await asyncio.sleep(seconds)
    night.second["included"] = RATE_HZ


async def losses(night, name="a"):
    return [it.loss for it in (await night.situation(name)).past if it.code == "outage"]


def set_clock(night, name, off_s):
    host = night.watchers[name]._host
    host.unix_time = lambda: night.world.host("clock").unix_time() + off_s


def test_a_loss_in_bursts_is_critical_throughout():
    night = Night()

    async def story():
        for burst in range(10):
            await lose(night, 1, included=60)
            for _ in range(2):
                await asyncio.sleep(1)
                assert burst < 3 or (await night.situation()).saving.level == "critical"
        await asyncio.sleep(15)
        assert await losses(night) == await losses(night, "b") == [Loss(400, 0)]

    night.run(story)


def test_a_loss_too_small_for_a_condition_is_no_plain_yes_and_is_told_as_one_outage():
    night = Night()

    async def story():
        for turn in range(10):
            await lose(night, 1, included=RATE_HZ - 1)
            await asyncio.sleep(2)
            assert turn < 3 or (await night.situation()).saving.title == "Nearly all"
        await asyncio.sleep(15)
        assert (await night.situation()).saving.title == "Yes" and await losses(night) == [Loss(10, 0)]

    night.run(story)


@pytest.mark.parametrize(("saved_share", "code"), [(0.0, "not_saving"), (1.0, "results_late")])
def test_a_series_of_which_nothing_is_saved_is_no_idle_detector(saved_share, code):
    stale = replace(result := make_result(), edge=replace(result.edge, stale=True))
    agent = NodeReport("agent0", "agent", "ready", alarms=(NOTHING_SAVED,))
    assert [it.code for it in situation_of([agent], stale, saved_share=saved_share).conditions] == [code]


@pytest.mark.parametrize("away", ["before", "during", "paused"])
def test_the_whole_loss_is_told_once_although_no_process_watched(away):
    night = Night()

    async def story():
        await lose(night, 10 * (away == "during"))
        for name in "ab":
            (night.world.pause if away == "paused" else night.world.kill)(name)
        await lose(night, 40 - 10 * (away == "during"))
        await asyncio.sleep(20)
        for name in "ab":
            (night.world.resume if away == "paused" else night.world.start)(name)
            await asyncio.sleep(10)
            assert await losses(night, name) == [Loss(4000, 0)]
        night.watchers["a"].acknowledge(1e12)
        await asyncio.sleep(1)
        night.world.kill("b")
        night.world.start("b")
        await asyncio.sleep(10)
        assert await losses(night, "a") == await losses(night, "b") == []

    night.run(story)


def test_a_process_that_starts_at_the_end_of_a_loss_tells_of_no_second_outage():
    night = Night()

    async def story():
        for name in "ab":
            night.world.kill(name)
        await lose(night, 20)
        await asyncio.sleep(3)
        night.restarts = (Restart(1.0, True),)
        night.world.start("a")
        await asyncio.sleep(20)
        assert await losses(night) == [Loss(2000, 0)]

    night.run(story)


def test_pixels_that_were_lost_without_any_alarm_are_told_once():
    night = Night()

    async def story():
        night.without_pixels = 7
        for _ in range(2):
            await asyncio.sleep(60)
            assert await losses(night) == [Loss(0, 7)]
            night.world.kill("a")
            night.world.start("a")

    night.run(story)


def test_the_pixels_that_two_outages_have_cost_add_up():
    night = Night()

    async def story():
        for hits in (7, 0, 5):
            night.move()
            night.without_pixels = hits
            await asyncio.sleep(40)
        assert (await night.situation()).aftermath.detail == "12 hits have no pixels."

    night.run(story)


@pytest.mark.parametrize(("included", "title"), [(100, "Yes"), (99, "Nearly all"), (80, "Not known")])
@pytest.mark.parametrize(("newer", "age_s", "is_due"), [(10, 0.1, False), (65, 0.1, True), (0, 0.9, True)])
def test_a_yes_ends_within_a_second_of_the_window_that_lacks_a_frame(included, title, newer, age_s, is_due):
    whole, last = Coverage(RATE_HZ, RATE_HZ, 1.0), Coverage(included, RATE_HZ, None)
    windows = [Window(0, 0, RATE_HZ, it, it, 20, 0, 0) for it in (whole, whole, last)]
    result = make_result(age_s=age_s)
    result = replace(result, edge=replace(result.edge, coverage=Coverage(200 + included, 300 + newer, None)))
    assert situation_of((), result, windows=windows).saving.title == (title if is_due else "Yes")


@pytest.mark.parametrize(("age_s", "title"), [(1.2, "Yes"), (1.8, "Not known")])
def test_a_yes_outlasts_a_quick_arming(age_s, title):
    armed = make_result(age_s=age_s)
    armed = replace(armed, edge=replace(armed.edge, coverage=Coverage(0, 0, None), stale=True))
    assert situation_of((), armed, saved_share=0.6).saving.title == title


def test_a_yes_is_taken_back_between_two_looks():
    night = Night()

    async def story():
        for _ in range(10):
            await asyncio.sleep(10.3)
            assert (await night.situation()).saving.level == "ok"
            night.is_publishing = False
            await asyncio.sleep(1.8)
            assert (await night.situation()).saving.title == "Not known"
            night.is_publishing = True

    night.run(story)


def test_processes_whose_clocks_differ_tell_of_one_outage_with_all_its_frames():
    night = Night()

    async def story():
        set_clock(night, "a", 400), set_clock(night, "b", 4000)
        await lose(night, 15)
        await asyncio.sleep(20)
        assert await losses(night) == await losses(night, "b") == [Loss(1500, 0)]

    night.run(story)


@pytest.mark.parametrize("is_new_run", [False, True])
def test_what_went_by_without_a_gateway_is_known_only_if_the_run_goes_on(is_new_run):
    night = Night()

    async def story():
        night.others, night.is_armed = [NodeReport("detector", "gateway", "silent")], False
        await asyncio.sleep(12)
        night.others, night.is_armed = [], True
        if is_new_run:
            night.move()
            night.series += 1
        await asyncio.sleep(20)
        (loss,) = await losses(night)
        assert (loss_text(loss) == "Nothing was lost.") == (not is_new_run) and loss.uncounted == is_new_run

    night.run(story)


def test_an_acknowledgement_hides_no_later_outage_after_the_clock_was_set_back():
    night = Night()

    async def story():
        for off_s in (3600, 0):
            set_clock(night, "a", off_s), set_clock(night, "b", off_s)
            await lose(night, 5)
            await asyncio.sleep(20)
            assert await losses(night) == [Loss(500, 0)]
            night.watchers["a"].acknowledge((await night.situation()).past[0].until_unix_s)

    night.run(story)


def test_what_release_0_7_0_had_acknowledged_stays_so():
    night = Night()

    async def story():
        old = {
            f"{past.EVENT_PREFIX}{at_s:015.3f}/ice/old": msgspec.json.encode(
                Event("ice", at_s, at_s + 1, "Ice")
            )
            for at_s in (10.0, 20.0)
        }
        await open_store(night.world.host("old"), CLUSTER).commit(
            {}, old | {"conditions/acknowledged": b"11.0"}
        )
        await asyncio.sleep(2)
        night.world.kill("a")
        night.world.start("a")
        await asyncio.sleep(5)
        assert [it.since_unix_s for it in (await night.situation()).past] == [20.0]

    night.run(story)


def test_the_loss_is_told_although_the_alarm_of_a_dark_lane_stands_still():
    night = Night()

    async def story():
        night.others = [
            NodeReport("ledger", "ledger", "ready", alarms=("Dark.",), alarm_codes=("lane_silent",))
        ]
        await lose(night, 10, included=60)
        await asyncio.sleep(20)
        assert await losses(night) == [Loss(400, 0)] and await night.codes() == ["frames_missing"]

    night.run(story)


def test_late_frames_make_good_the_loss_of_an_epoch_that_has_left_the_store(monkeypatch):
    night, old = Night(), ResultIndex()
    old.take(published.result_key(0), msgspec.msgpack.encode(make_result(10**6)))

    async def some(_):
        return old

    async def story():
        await lose(night, 5)
        await asyncio.sleep(10)
        night.move()
        await asyncio.sleep(10)
        assert await losses(night) == [Loss(500, 0)]
        monkeypatch.setattr(Feed, "some", staticmethod(some))
        monkeypatch.setattr(
            Feed, "head", property(lambda it: replace(it._head, old_before=1, old_version=10**6))
        )
        await asyncio.sleep(10)
        assert await losses(night) == [Loss(0, 0)]

    night.run(story)


def test_frames_lost_before_a_rest_raise_nothing_at_the_next_arming():
    night = Night()

    async def story():
        await lose(night, 10, included=60)
        night.is_armed = False
        await night.seconds_until(["no_frames"])
        night.move()
        night.is_armed = True
        for _ in range(20):
            await asyncio.sleep(0.5)
            assert "frames_dropped" not in await night.codes()

    night.run(story)


@pytest.mark.parametrize(("slow", "code"), [(1, "other"), (2, "control_down")])
def test_steering_is_out_of_order_only_without_a_sound_majority_of_store_nodes(slow, code):
    nodes = [
        NodeReport(f"store{n}", "store", "ready", alarms=("etcd is slow",) * (n < slow)) for n in range(3)
    ]
    assert [it.code for it in situation_of(nodes).conditions] == [code]


def test_an_outage_that_costs_pixels_is_not_dated_from_the_start_of_its_epoch():
    night = Night()

    async def story():
        night.move()
        await asyncio.sleep(100)
        began_unix_s = night.world.host("clock").unix_time()
        night.states["edge1"] = "silent"
        await asyncio.sleep(10)
        night.without_pixels = 7
        await asyncio.sleep(5)
        night.states["edge1"] = "ready"
        await asyncio.sleep(20)
        (outage,) = (it for it in (await night.situation()).past if it.code == "outage")
        assert outage.loss == Loss(0, 7) and outage.since_unix_s == pytest.approx(began_unix_s, abs=3)

    night.run(story)


def test_a_process_that_returns_does_not_prolong_what_another_has_seen_end():
    night = Night()

    async def story():
        night.states["edge1"] = "silent"
        await asyncio.sleep(10)
        night.world.kill("b")
        night.states["edge1"] = "ready"
        await asyncio.sleep(100)
        await lose(night, 10)
        await asyncio.sleep(100)
        night.watchers["a"].acknowledge(1e12)
        before = night.watchers["a"].past.events
        assert [it.loss for it in before if it.code == "outage"] == [Loss(0, 0), Loss(1000, 0)]
        night.world.start("b")
        await asyncio.sleep(20)
        assert night.watchers["a"].past.events == before and not (await night.situation()).past

    night.run(story)


@pytest.mark.parametrize("names", [("edge-1", "edge-2"), ("edge.1", "edge.2")])
def test_a_past_event_names_each_node_although_the_names_differ_only_in_a_number(names):
    night = Night()

    async def story():
        for silent in (*names, None):
            night.states |= {name: "silent" if name == silent else "ready" for name in names}
            await asyncio.sleep(10)
        (event,) = (it for it in (await night.situation()).past if it.code == "edge_down")
        assert all(name in " ".join(event.details) for name in names)

    night.run(story)


def test_an_acknowledged_outage_comes_back_when_it_turns_out_to_have_cost_pixels():
    night = Night()

    async def story():
        await lose(night, 5)
        await asyncio.sleep(20)
        night.watchers["a"].acknowledge(1e12)
        night.without_pixels = 7
        await asyncio.sleep(5)
        assert await losses(night) == await losses(night, "b") == [Loss(500, 7)]

    night.run(story)


def test_a_loss_that_release_0_7_0_told_in_full_stays_acknowledged():
    night = Night()

    async def story():
        for name in "ab":
            night.world.kill(name)
        at_s = night.world.host("clock").unix_time()
        await lose(night, 10)
        await asyncio.sleep(20)
        told = Event("outage", at_s, at_s + 12, "Saving was at risk", ("No",), Loss(1000, 0))
        old = {
            f"{past.EVENT_PREFIX}{at_s:015.3f}/outage/old": msgspec.json.encode(told),
            "conditions/acknowledged": msgspec.json.encode(told.until_unix_s),
        }
        await open_store(night.world.host("old"), CLUSTER).commit({}, old)
        night.world.start("a")
        await asyncio.sleep(10)
        assert await losses(night) == []

    night.run(story)


@pytest.mark.parametrize("lost_later_s", [0, 3])
def test_frames_that_release_0_7_0_took_for_lost_are_counted_again(lost_later_s):
    night = Night()

    async def story():
        at_s = night.world.host("clock").unix_time()
        await asyncio.sleep(60)
        if lost_later_s:
            await lose(night, lost_later_s)
        await asyncio.sleep(20)
        late = Event("outage", at_s, at_s + 12, "Saving was at risk", ("No",), Loss(453, 0))
        too_old = replace(late, since_unix_s=at_s - 99, until_unix_s=at_s - 90, loss=Loss(7, 0))
        old = {
            f"{past.EVENT_PREFIX}{it.since_unix_s:015.3f}/outage/old": msgspec.json.encode(it)
            for it in (late, too_old)
        }
        await open_store(night.world.host("old"), CLUSTER).commit({}, old)
        await asyncio.sleep(10)
        later = [Loss(lost_later_s * RATE_HZ, 0)] * bool(lost_later_s)
        assert await losses(night) == await losses(night, "b") == [*later, Loss(0, 0), Loss(7, 0)]

    night.run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The acknowledgement ends with the condition.")
def test_an_acknowledged_loss_stays_so_while_the_ledger_starts_again():
    night, lost = Night(), ("lost: 43 counted batches are on no edge node.",)

    async def story():
        for state, alarms in ("ready", lost), ("starting", ()), ("ready", lost):
            is_first = not night.others
            night.others = [NodeReport("ledger", "ledger", state, alarms=alarms)]
            await asyncio.sleep(15)
            if is_first:
                night.watchers["a"].acknowledge(1e12)
        assert [(it.code, it.severity) for it in (await night.situation()).conditions] == [
            ("data_lost", "info")
        ]

    night.run(story)
