"""Trials against the real agent and store, in virtual time: each has one end, and moves nothing after it."""

import asyncio
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.api.services import Services
from beamloop.api.trials.trial_store import EndRequest, TrialStore
from beamloop.api.trials.trials import Trials
from beamloop.config.instrument import KnobConfig
from beamloop.errors import InputError, Unreachable
from beamloop.ledger.judging.kept_moves import MOVES_KEY
from beamloop.ledger.queries.messages import StayAnswer
from beamloop.model.entries import Grid
from beamloop.model.results import Coverage, IndexingState
from beamloop.model.trials import Stay, TrialRequest
from beamloop.verdicts.shift.knob_memory import Move
from beamloop.verdicts.trial.alternation import FEWEST_PAIRS
from tests.api.support import make_result
from tests.control.bench import Bench


class Ledger:
    """Stands in for an API process's feed and ledger. It mirrors the map, unless it is paused."""

    def __init__(self, bench):
        self.bench, self.paused, self.gain, self.lacks_cell = bench, None, 1, None

    def result(self, epoch):
        frames = self.bench.map.final_end(epoch) - epoch.first_frame
        indexing = IndexingState(has_cell=epoch.setting.get("sample") != self.lacks_cell)
        result = make_result(1, epoch.number, kind=epoch.kind, setting=epoch.setting, indexing=indexing)
        return replace(result, edge=replace(result.edge, coverage=Coverage(frames, frames, None)))

    def held(self):
        return self.paused or self.result(self.bench.map.current)

    async def epochs(self):
        return {epoch.number: self.result(epoch) for epoch in self.bench.map.epochs}

    async def news(self, within_s):
        await asyncio.sleep(within_s)

    async def ask(self, query, _):
        if self.gain == 1:
            raise Unreachable("No stay is ever read, so the trial cannot end with an answer.")
        hits = 100 * (self.gain if self.bench.map.epochs[query.epoch].setting["jet_um"] else 1)
        return StayAnswer(Stay(3000, 3000, 0, 3000, hits, hits, hits, hits, None))


class TrialBench(Bench):
    """One API process, and a client that holds whichever trial runs."""

    def __init__(self, upset_s=0.0, kind="timing", **options):
        knobs = {"jet_um": KnobConfig((-200.0, 200.0), upset_s=upset_s, kind=kind)} | options.pop(
            "more_knobs", {}
        )
        super().__init__(more_knobs=knobs, **options)
        self.ledger = Ledger(self)

    def start(self):
        super().start()
        self.world.start("api", self._api)
        self.seen = TrialStore(client := self.world.host("holder"), self.store)
        client.spawn(self._hold())

    async def _api(self, host):
        services = self.services = Services(host, self.cluster)
        services.feed, services.ask_ledger = self.ledger, self.ledger.ask
        self.trials = Trials(services)
        await asyncio.gather(services.trial_store.follow(), self.trials.run())

    async def _hold(self):
        while True:
            await asyncio.sleep(0.25)
            with suppress(Unreachable):
                await self.seen.hold()

    @property
    def trial(self):
        return self.services.trial_store.newest

    @property
    def positions(self):
        return [targets.get("jet_um") for _, targets in self.instrument.actuations]

    async def begin(self, targets=None, **limits):
        await self.trials.start(
            TrialRequest("t", self.map.current.number, targets or {"jet_um": 5.0}, **limits)
        )

    async def at_new(self, **limits):
        await self.begin(**limits)
        await self.until(
            lambda: self.map.current.kind == "steady" and self.map.current.setting["jet_um"] == 5
        )

    async def cancel(self):
        await self.seen.ask_to_end(EndRequest("t", "cancelled", "It was cancelled."))

    async def ended(self, within_s=30):
        """Its ending, and what it kept. Nothing may move afterwards, and the report must be true."""
        await self.until(lambda: self.trial and self.trial.state == "ended", within_s)
        trial, positions = self.trial, self.positions
        await asyncio.sleep(6)
        assert (self.trial, self.positions) == (trial, positions)
        assert trial.setting["jet_um"] == self.instrument.values(self.world.now())["jet_um"]
        return trial.ending, trial.kept


@pytest.fixture
def bench():
    return TrialBench(agents=1, edges=2)


@pytest.mark.parametrize("restarts_at", [1, 2])
def test_a_restart_of_the_detector_during_a_move_ends_the_trial_at_the_old_setting(bench, restarts_at):
    async def story():
        await bench.begin()
        await bench.until(lambda: len(bench.positions) == restarts_at)
        bench.instrument.restart()
        assert await bench.ended() == ("failed", "old")
        assert bench.trial.reason.startswith("The detector restarted")
        assert bench.positions == [5.0, 0.0]

    bench.run(story)


def test_without_a_restart_the_trial_goes_on_to_its_limit(bench):
    async def story():
        await bench.begin(max_seconds=60, max_moves=8)
        await bench.until(lambda: len(bench.positions) > 4)
        await asyncio.sleep(1)
        assert await bench.ended(70) == ("limit", "old")
        assert bench.trial.moves == len(bench.positions) <= 8

    bench.run(story)


@pytest.mark.parametrize("api_too", [False, True])
def test_a_rollback_of_the_store_does_not_revive_a_trial(bench, api_too):
    async def story():
        bench.ledger.gain = 5
        await bench.at_new()
        old = bench.world.disks["store0"].snapshot()
        assert await bench.ended(60) == ("sure", "new")
        trial, positions, names = bench.trial, bench.positions, ["store0", *["api"] * api_too]
        assert trial.report[0] == "jet_um=5 is better than jet_um=0; kept jet_um=5"
        for name in names:
            bench.world.kill(name)
        bench.world.rollback("store0", old)
        for name in names:
            bench.world.start(name)
        await asyncio.sleep(8)
        stored = await bench.seen.read("t")
        assert (bench.positions, stored.state, stored.kept) == (positions, "ended", "new")
        assert api_too or stored == trial

    bench.run(story)


@pytest.mark.parametrize(("away_s", "kept"), [(0, "old"), (90, "new")])
def test_a_trial_that_is_lost_with_its_whole_machine_is_found_in_the_agents_record(bench, away_s, kept):
    async def story():
        await bench.at_new()
        for name in (names := ["store0", "agent0", "api"]):
            bench.world.kill(name)
        bench.world.wipe("store0")
        await asyncio.sleep(away_s)
        for name in names:
            bench.world.start(name)
        await asyncio.sleep(0.1)
        assert await bench.ended() == ("failed", kept)
        assert bench.trial.reason.startswith("The control store lost it.")

    bench.run(story)


def test_a_trial_that_the_store_has_lost_goes_back(bench):
    async def story():
        await bench.at_new()
        bench.world.kill("store0")
        bench.world.wipe("store0")
        bench.world.start("store0")
        assert await bench.ended() == ("failed", "old")

    bench.run(story)


@pytest.mark.parametrize("outage_s", [35, 80])
def test_a_report_names_no_setting_while_a_move_is_undecided(bench, outage_s):
    async def story():
        await bench.at_new(max_seconds=10)
        bench.world.kill("edge1")
        await asyncio.sleep(outage_s)
        assert bench.trial.kept == (None if outage_s < 60 else "unknown")
        bench.world.start("edge1")
        await bench.until(lambda: bench.trial.setting)
        assert (await bench.ended())[1] == "old" or outage_s > 60

    bench.run(story)


def test_a_move_that_was_undecided_at_the_report_is_not_made_afterwards(bench):
    async def story():
        await bench.at_new()
        submit = bench.services.steering.submit

        async def into_an_outage(command, sender):
            if command.id == "try-t-back":
                bench.services.steering.submit = submit
                bench.world.kill("edge1")
            return await submit(command, sender)

        bench.services.steering.submit = into_an_outage
        await bench.cancel()
        await bench.until(lambda: bench.trial.state == "ended", 90)
        assert (bench.trial.kept, bench.positions) == ("unknown", [5.0])
        bench.world.start("edge1")
        await bench.until(lambda: bench.trial.setting)
        assert [it for it in bench.positions if it is not None] == [5.0]

    bench.run(story)


@pytest.mark.parametrize(("rest_s", "kept"), [(10, "old"), (70, "new")])
@pytest.mark.parametrize(("fault", "cure"), [("kill", "start"), ("pause", "resume")])
def test_it_goes_back_after_the_loss_of_its_process_unless_the_knobs_have_rested(
    bench, fault, cure, rest_s, kept
):
    async def story():
        await bench.at_new(max_seconds=600)
        getattr(bench.world, fault)("api")
        bench.instrument.end()
        await asyncio.sleep(rest_s)
        bench.instrument.restart()
        await asyncio.sleep(0.5)
        getattr(bench.world, cure)("api")
        assert await bench.ended() == ("failed", kept)

    bench.run(story)


@pytest.mark.parametrize("wakes_after_the_end", [False, True])
def test_another_process_that_wakes_from_a_pause_leaves_the_trial_alone(bench, wakes_after_the_end):
    async def other(host):
        services = Services(host, bench.cluster)
        services.feed = bench.ledger
        await asyncio.gather(services.trial_store.follow(), Trials(services).run())

    async def story():
        bench.world.start("other", other)
        bench.ledger.gain = 5
        await bench.at_new()
        bench.world.pause("other")
        await asyncio.sleep(5)
        await bench.until(lambda: (bench.trial.state == "ended") == wakes_after_the_end, 60)
        bench.world.resume("other")
        assert await bench.ended(60) == ("sure", "new")

    bench.run(story)


def test_a_rejected_command_ends_it_though_its_process_hears_nothing_of_that(bench):
    async def story():
        await bench.at_new()
        reply = await bench.send(epoch=0, set={"jet_um": 9.0}, by="ben")
        assert (reply.status, "has ended the trial" in reply.reason) == ("rejected", True)
        assert "last rested at jet_um=5" in reply.reason and "moved jet_um" not in reply.reason
        assert await bench.ended() == ("interrupted", "new")
        assert (bench.trial.reason, bench.positions) == ("ben sent a command.", [5.0])

    bench.run(story)


def test_the_report_names_the_epoch_of_a_stop_that_had_to_be_sent_again(bench):
    async def story():
        await bench.at_new()
        assert (await bench.send(epoch=0, stop=True)).status == "rejected"
        await asyncio.sleep(2)
        stopped = await bench.change(stop=True)
        assert (await bench.ended(), bench.trial.epoch) == (("interrupted", "new"), stopped.number)

    bench.run(story)


@pytest.mark.parametrize(("target", "end"), [(5.0, ("failed", "old")), (7.0, ("interrupted", "other"))])
def test_only_a_knob_that_is_elsewhere_is_blamed_on_a_hand(bench, target, end):
    async def story():
        await bench.at_new()
        bench.instrument.turn("jet_um", target)  # A new stamp, as after the restart of a gateway.
        assert await bench.ended() == end
        assert ("by hand" in bench.trial.reason) == (target != 5)

    bench.run(story)


def test_the_way_back_is_sent_again_if_an_arming_outdates_it(bench):
    async def story():
        await bench.at_new()
        submit = bench.services.steering.submit

        async def late(command, sender):
            if command.id == "try-t-back":
                bench.instrument.restart()
                await bench.settled(command.epoch)
            return await submit(command, sender)

        bench.services.steering.submit = late
        await bench.cancel()
        assert await bench.ended() == ("cancelled", "old")

    bench.run(story)


def test_a_cancellation_holds_though_it_overtakes_its_trial_and_anothers_comes_late(bench):
    async def story():
        await bench.cancel()
        await bench.seen.ask_to_end(EndRequest("earlier", "cancelled", "It was cancelled."))
        await bench.begin()
        assert (await bench.ended(), bench.positions) == (("cancelled", "old"), [])

    bench.run(story)


def test_the_way_back_needs_no_ledger(bench):
    async def story():
        await bench.begin()
        await bench.until(lambda: bench.map.current.kind == "transition")
        bench.ledger.paused = bench.ledger.held()
        await bench.cancel()
        assert await bench.ended(5) == ("cancelled", "old")

    bench.run(story)


@pytest.mark.parametrize("processes", [1, 2])
def test_of_two_trials_that_are_asked_for_at_once_one_runs(bench, processes):
    async def story():
        other = bench.trials if processes == 1 else Trials(bench.services)
        second = TrialRequest("u", bench.map.current.number, {"jet_um": 6.0}, max_seconds=10)
        first, refusal = await asyncio.gather(
            bench.begin(max_seconds=10), other.start(second), return_exceptions=True
        )
        assert (first, type(refusal)) == (None, InputError)
        assert await bench.ended() == ("limit", "old")

    bench.run(story)


def test_a_process_that_dies_while_it_begins_a_trial_holds_up_the_next_only_for_seconds(bench):
    async def story():
        never_left = bench.seen.turn_to_begin()
        await never_left.__aenter__()
        async with asyncio.timeout(6):
            await bench.begin(max_seconds=10)
        assert await bench.ended() == ("limit", "old")

    bench.run(story)


def test_a_sample_without_a_cell_is_not_tried(bench):
    async def story():
        bench.ledger.lacks_cell = "b"
        for sample in ("b", "a"):
            await bench.change(set={"sample": sample})
        with pytest.raises(InputError, match="sample b has no cell"):
            await bench.begin({"sample": "b"})

    bench.run(story)


@pytest.mark.parametrize("under_way", [False, True])
def test_no_copy_of_a_refused_request_begins_the_trial(bench, monkeypatch, under_way):
    async def story():
        woken, epochs = asyncio.Event(), bench.ledger.epochs

        async def paused():
            await woken.wait()
            return await epochs()

        async def copy():
            if not under_way:
                await woken.wait()
            with pytest.raises(InputError):
                await bench.begin()

        monkeypatch.setattr(bench.ledger, "epochs", paused)
        late = asyncio.ensure_future(copy())
        await asyncio.sleep(1)
        monkeypatch.undo()
        bench.ledger.lacks_cell = "lysozyme"
        with pytest.raises(InputError, match="needs a cell"):
            await bench.begin()
        bench.ledger.lacks_cell = None
        woken.set()
        await late
        await asyncio.sleep(5)
        assert (bench.trial, bench.positions) == (None, [])

    bench.run(story)


def test_a_refused_request_that_is_corrected_may_keep_its_id(bench):
    async def story():
        with pytest.raises(InputError, match="past its limits"):
            await bench.begin({"jet_um": 500.0})
        await bench.at_new()

    bench.run(story)


@pytest.mark.parametrize("meanwhile", ["stop", "trial"])
def test_a_process_that_pauses_in_its_turn_to_begin_gives_way(bench, monkeypatch, meanwhile):
    async def story():
        woken, submit = asyncio.Event(), bench.services.steering.submit

        async def paused(*arguments):
            monkeypatch.undo()
            await woken.wait()
            return await submit(*arguments)

        monkeypatch.setattr(bench.services.steering, "submit", paused)
        request = TrialRequest("late", bench.map.current.number, {"jet_um": 6.0})
        late = asyncio.ensure_future(Trials(bench.services).start(request))
        await asyncio.sleep(1)
        await (bench.send(stop=True) if meanwhile == "stop" else bench.at_new(max_seconds=10))
        woken.set()
        with pytest.raises(InputError):
            await late
        if meanwhile == "trial":
            assert await bench.ended() == ("limit", "old")

    bench.run(story)


@pytest.mark.parametrize("factor", [1 / 4, 4])
def test_turns_last_as_long_at_another_frame_rate(factor):
    def moves_in_a_minute(factor):
        bench = TrialBench(agents=1, edges=2)
        bench.check = lambda: None  # The truth knows only the declared rate.
        bench.instrument.extra = lambda series: replace(series, captured=int(factor * series.captured))
        bench.taken = lambda: (1, int(factor * Bench.taken(bench)[1]), bench.world.now())

        async def story():
            await asyncio.sleep(3)
            await bench.begin(max_seconds=600, max_moves=500)
            await asyncio.sleep(60)

        bench.run(story)
        return len(bench.positions)

    assert moves_in_a_minute(factor) == pytest.approx(moves_in_a_minute(1), rel=0.15)


@pytest.mark.parametrize(("gain", "side"), [(2, "new"), (0, "old")])
def test_a_quick_trial_keeps_what_gave_more_and_wins_nothing(bench, gain, side):
    async def story():
        bench.ledger.gain = gain
        await bench.begin(quick=True)
        assert await bench.ended(60) == ("gave_more", side)
        assert (bench.trial.gave_more, bench.trial.verdict.yield_) == (side, "undecided")
        assert not [epoch for epoch in bench.map.epochs if "won" in epoch.cause]

    bench.run(story)


def test_a_successor_makes_the_last_move_of_a_quick_trial_whose_process_has_died(bench):
    async def story():
        bench.ledger.gain = 2
        await bench.begin(quick=True)
        submit, dying = bench.services.steering.submit, []

        async def until_the_end(command, sender):
            if not command.withdraw:
                return await submit(command, sender)
            # The knobs are left at the setting that gave less.
            back = replace(command, id="try-t-99", set={"jet_um": 0.0}, withdraw=False)
            dying.append(await submit(back, sender))
            return await asyncio.Event().wait()

        bench.services.steering.submit = until_the_end
        await bench.until(lambda: dying, 60)
        bench.world.kill("api")
        bench.world.start("api")
        assert await bench.ended() == ("gave_more", "new")
        assert (bench.positions[-2:], bench.map.current.cause) == ([0.0, 5.0], "try-t-kept")

    bench.run(story)


@pytest.mark.parametrize("quick", [True, False])
def test_a_cancellation_between_the_answer_and_the_last_move_takes_it_back(bench, quick):
    async def story():
        bench.ledger.gain = 2
        await bench.begin(quick=quick)
        submit = bench.services.steering.submit

        async def cancelled_at_the_end(command, sender):
            if command.withdraw:
                await bench.cancel()
                await asyncio.sleep(0.5)
            return await submit(command, sender)

        bench.services.steering.submit = cancelled_at_the_end
        assert await bench.ended(120) == ("cancelled", "old")
        assert not [it for it in bench.map.epochs if it.cause.endswith(("won", "kept"))]

    bench.run(story)


def test_the_report_waits_for_results_that_are_behind(bench):
    async def lag(ledger):
        seen = []
        for version in range(2, 1000):
            seen.append(ledger.result(bench.map.current))
            ledger.paused = replace(seen[max(len(seen) - 40, 0)], version=version)
            await asyncio.sleep(0.1)

    async def story():
        await bench.at_new()
        lagging = asyncio.create_task(lag(bench.ledger))
        await bench.cancel()
        await bench.until(lambda: bench.trial.state == "ended", 30)
        assert bench.ledger.held().epoch == bench.trial.epoch
        lagging.cancel()

    bench.run(story)


def test_frames_within_a_knobs_long_upset_do_not_count():
    """Only the move to the new setting upsets the jet, and the new setting is the better one."""
    bench = TrialBench(agents=1, edges=2, more_knobs={"jet_um": KnobConfig((-200.0, 200.0), upset_s=2.0)})
    grid = Grid.at(bench.cluster.detector.rate_hz)

    async def ask(query, _):
        is_upset = query.first_slice * grid.slice_frames / grid.rate_hz < 2.0
        hits = (20 if is_upset else 200) if bench.map.epochs[query.epoch].setting["jet_um"] else 100
        return StayAnswer(Stay(3000, 3000, 0, 3000, hits, hits, hits, hits, None))

    async def story():
        await bench.begin(quick=True)
        assert await bench.ended(130) == ("gave_more", "new")
        assert bench.trial.measured_ratio == pytest.approx(2)

    bench.ledger.ask = ask
    bench.run(story)


def trial_with_an_upset(declared_s, upset_s, upset_at, early, late, moves=(), **limits):
    """The hits at one setting are `early` for `upset_s` after each move, and then `late`. The other always has 100."""
    bench = TrialBench(declared_s, None, agents=1, edges=2)
    grid = Grid.at(bench.cluster.detector.rate_hz)

    async def ask(query, _):
        hits, slices = 100, range(query.first_slice, query.end_slice)
        if bench.map.epochs[query.epoch].setting["jet_um"] == upset_at:
            hits = sum(early if it * grid.slice_s < upset_s else late for it in slices) // len(slices)
        return StayAnswer(Stay(3000, 3000, 0, 3000, hits, hits, hits, hits, None))

    async def story():
        await bench.store.commit({}, {MOVES_KEY: msgspec.json.encode({"jet_um": dict(enumerate(moves))})})
        await bench.begin(**limits)
        await bench.ended(limits.get("max_seconds", 120) + 10)

    bench.ledger.ask = ask
    bench.run(story)
    return bench.trial


@pytest.mark.parametrize("quick", [True, False])
@pytest.mark.parametrize(
    ("declared_s", "upset_s", "upset_at", "moves"),
    [
        (None, 3.0, 5.0, []),
        (None, 3.0, 0.0, []),
        (1.2, 1.2, 5.0, []),
        (1.2, 1.6, 0.0, []),
        (0.4, 0.4, 0.0, []),
        (None, 6.5, 5.0, [Move(15, jumped=True, held_s=6.5, sudden=True)]),
        (0.0, 6.5, 0.0, [Move(15, jumped=True, held_s=6.5, sudden=True)]),
    ],
)
def test_an_upset_in_one_direction_decides_nothing(quick, declared_s, upset_s, upset_at, moves):
    limit_s = 180 if moves else 90  # With waits of 6.5 s, 90 s would be too short for any answer.
    trial = trial_with_an_upset(
        declared_s, upset_s, upset_at, 50, 100, moves, quick=quick, max_seconds=limit_s
    )
    assert (trial.ending, trial.kept) == ("limit", "old")
    assert (trial.gave_more, trial.verdict.yield_, trial.measured_ratio) == (None, "undecided", 1)
    assert trial.stays >= 2 * FEWEST_PAIRS


@pytest.mark.parametrize("quick", [True, False])
@pytest.mark.parametrize(("declared_s", "upset_s"), [(None, 4.2), (4.0, 5.0), (0.0, 3.0)])
def test_the_end_of_an_upset_that_outlasts_the_wait_decides_nothing(quick, declared_s, upset_s):
    trial = trial_with_an_upset(declared_s, upset_s, 0.0, 50, 100, quick=quick, max_seconds=180)
    assert (trial.ending, trial.kept) == ("limit", "old")
    assert (trial.gave_more, trial.verdict.yield_) == (None, "undecided")
    assert "may be only an upset" in " ".join(trial.report)


@pytest.mark.parametrize(("early", "late"), [(60, 120), (100, 150)])
def test_a_change_behind_an_undeclared_upset_is_found(early, late):
    trial = trial_with_an_upset(None, 3.0, 5.0, early, late, quick=True)
    assert (trial.kept, trial.measured_ratio) == ("new", pytest.approx(late / 100))


@pytest.mark.parametrize("quick", [True, False])
def test_an_upset_that_earlier_moves_did_not_show_decides_nothing(quick):
    calm = [Move(15, onset=(0.0,) * 5, upward=it) for it in (True, False) * 5]
    trial = trial_with_an_upset(None, 3.0, 0.0, 50, 100, calm, quick=quick, max_seconds=90)
    assert (trial.ending, trial.kept) == ("limit", "old")
    assert (trial.gave_more, trial.verdict.yield_, trial.measured_ratio) == (None, "undecided", 1)


def test_an_upset_too_long_for_the_time_limit_ends_the_trial_before_it_moves():
    trial = trial_with_an_upset(20.0, 20.0, 5.0, 50, 100, max_seconds=120)
    assert (trial.ending, trial.moves) == ("limit", 0)
    assert trial.reason.startswith("A move may upset the jet for 20.0 s, so no answer can come in less than")
