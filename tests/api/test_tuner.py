"""Tunes against the real agent and store, in virtual time: what ends one, what does not, and where it may go."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from beamloop.api.services import Services
from beamloop.api.trials.trial_store import EndRequest
from beamloop.api.trials.trials import Trials
from beamloop.errors import InputError
from beamloop.ledger.queries.messages import StayAnswer
from beamloop.model.trials import Ring, Stay, TrialRequest, passing_epochs
from tests.api.test_trial_runner import Ledger, TrialBench


class JetLedger(Ledger):
    """Its counts are those of a jet that is 4 um wide, at 10 kHz."""

    at_um, has_beam, is_stale, has_jet = 12.0, True, False, True

    def held(self):
        result = super().held()
        return replace(result, edge=replace(result.edge, stale=self.is_stale))

    async def ask(self, query, _):
        away = (self.bench.map.epochs[query.epoch].setting["jet_um"] - self.at_um) / 4
        share, frames = (
            (0.03 + 0.97 * math.exp(-(away**2) / 2)) * self.has_jet,
            500 * (query.end_slice - query.first_slice),
        )
        lit = frames * self.has_beam
        return StayAnswer(
            Stay(frames, frames, 0, lit, *[round(0.1 * share * lit)] * 4, None, ring=Ring(2 * share, 0.01, 1))
        )


class TuneBench(TrialBench):
    """Two API processes, and no client. The first begins the tune, and `trial` is what the second sees."""

    def __init__(self, **options):
        super().__init__(agents=2, edges=2, **options)
        self.ledger = JetLedger(self)

    def start(self):
        super().start()
        self.world.start("other", self._other)

    async def _other(self, host):
        services = self.other = Services(host, self.cluster)
        services.feed, services.ask_ledger = self.ledger, self.ledger.ask
        await asyncio.gather(services.trial_store.follow(), Trials(services).run())

    async def _hold(self):
        pass

    @property
    def trial(self):
        return self.other.trial_store.newest

    async def begin(self, span=(-30, 30), **more):
        fields = {"id": "tune-t", "epoch": self.map.current.number, "tune": {"jet_um": span}} | more
        await self.trials.start(TrialRequest(**fields))

    async def follows_to(self, at_um, within_s=40):
        self.ledger.at_um = at_um
        await self.until(
            lambda: (
                (self.trial and self.trial.ending)
                or (
                    self.map.current.kind == "steady"
                    and abs(self.map.current.setting["jet_um"] - at_um) < 1.5
                    and self.trial.tuning.phase == "holding"
                )
            ),
            within_s,
        )
        assert not self.trial.ending, self.trial.reason

    async def holding(self, **more):
        await self.begin(hold=True, **more)
        await self.follows_to(12)


@pytest.fixture
def bench():
    return TuneBench()


@pytest.mark.parametrize(("span", "best"), [((-30, 30), 12), ((5, 20), 12), ((-10, 9.5), 9.5)])
def test_it_ends_at_the_best_value_and_keeps_to_its_range(bench, span, best):
    async def story():
        await bench.begin(span)
        assert await bench.ended(60) == ("found", "new")
        assert bench.positions[-1] == pytest.approx(best, abs=0.7)
        assert all(span[0] <= it <= span[1] for it in bench.positions)
        assert [move.to["jet_um"] for move in bench.trial.tuning.moves] == bench.positions
        assert ("end of the range" in bench.trial.report[1]) == (best != 12)

    bench.run(story)


@pytest.mark.parametrize("hold", [False, True])
@pytest.mark.parametrize("has_jet", [False, True])
def test_without_a_jet_in_its_range_it_goes_back_and_says_so(bench, hold, has_jet):
    async def story():
        bench.ledger.at_um, bench.ledger.has_jet = 150, has_jet
        await bench.begin(hold=hold)
        assert await bench.ended(100) == ("no_peak", "old")
        assert bench.trial.report[0] == "No peak found with jet_um within -30 to 30; back at jet_um=0"
        assert "found no jet" in bench.trial.reason

    bench.run(story)


def test_a_jet_that_stops_for_good_leaves_no_best_value_in_the_report(bench):
    async def story():
        await bench.begin()
        await bench.until(lambda: bench.trial and bench.trial.tuning.curves, 30)
        bench.ledger.has_jet = False
        assert await bench.ended(120) == ("no_peak", "old")
        assert "best" not in " ".join(bench.trial.report)

    bench.run(story)


@pytest.mark.parametrize("event", ["jumps", "jumps without beam", "stops for a while"])
def test_a_holds_limits_take_in_the_jet_two_seconds_after_it(bench, event):
    def limits():
        best = bench.trial.tuning.curves["jet_um"].best
        return best.low, best.high

    async def story():
        await bench.holding()
        await asyncio.sleep(60)
        assert 8 < limits()[0] < 12 < limits()[1] < 16
        bench.ledger.at_um, bench.ledger.has_beam = -20, event != "jumps without beam"
        bench.ledger.has_jet = event != "stops for a while"
        await asyncio.sleep(2)
        assert "not confirmed" in bench.trial.report[1]
        for look in range(200):
            assert limits()[0] <= -20 <= limits()[1]
            if look == 16:
                bench.ledger.has_beam = bench.ledger.has_jet = True
            await asyncio.sleep(0.5)
        assert limits() == pytest.approx((-20, -20), abs=4)

    bench.run(story)


@pytest.mark.parametrize("moving", [False, True])
@pytest.mark.parametrize("how", ["command", "rejected", "stop", "hand", "other hand", "cancel"])
def test_whoever_steers_ends_it_and_it_moves_no_more(bench, how, moving):
    async def story():
        await bench.holding()
        bench.ledger.at_um = 5
        await bench.until(lambda: not moving or bench.instrument.read().moving)
        before = [name for name, targets in bench.instrument.actuations if targets]
        match how:
            case "command" | "rejected":
                await bench.send(set={"dilution": 2.0 if how == "command" else 1e6})
            case "stop":
                await bench.send(stop=True)
            case "hand" | "other hand":
                bench.instrument.turn("jet_um" if how == "hand" else "dilution", 2.5)
            case "cancel":
                await bench.seen.ask_to_end(EndRequest("tune-t", "cancelled", "It was cancelled."))
        assert (await bench.ended())[0] == ("cancelled" if how == "cancel" else "interrupted")
        assert [name for name, targets in bench.instrument.actuations if targets and "tune" in name] == before

    bench.run(story)


def test_it_outlasts_new_series_and_stays_one_line(bench):
    async def story():
        await bench.holding()
        bench.instrument.restart(gap_s=3)
        await bench.follows_to(6)
        bench.ledger.at_um = 0
        await bench.until(lambda: bench.instrument.read().moving)
        bench.instrument.restart()
        await bench.follows_to(0)
        await bench.follows_to(6)
        causes = {epoch.number: epoch.cause for epoch in bench.map.epochs}
        assert causes.keys() - passing_epochs(causes) == {0, bench.map.current.number}

    bench.run(story)


@pytest.mark.parametrize("why", ["no beam", "stale", "No frames"])
def test_it_rests_without_fresh_frames_with_beam_and_then_goes_on(why):
    # With a lane, the beam would go just as the hold tries a new place. It rightly takes such a move back.
    bench = TuneBench(recorded=True)

    async def story():
        await bench.holding()
        ledger, positions = bench.ledger, bench.positions
        ledger.has_beam, ledger.is_stale = why != "no beam", why == "stale"
        if why == "No frames":
            bench.instrument.end()
        await asyncio.sleep(1)
        ledger.at_um = 6
        await asyncio.sleep(70)
        assert bench.positions == positions and why in bench.trial.report[-1]
        ledger.has_beam, ledger.is_stale = True, False
        bench.instrument.restart()
        await bench.follows_to(6)

    bench.run(story)


def test_a_hold_sits_out_a_dropout_and_waits_at_its_best_value_for_a_jet_that_is_off(bench):
    async def story():
        await bench.holding()
        await asyncio.sleep(20)
        await bench.follows_to(12)
        positions, bench.ledger.has_jet = bench.positions, False
        await asyncio.sleep(1.5)
        assert bench.positions == positions
        await bench.until(lambda: bench.trial.tuning.phase == "waiting", 120)
        await asyncio.sleep(20)
        assert "no jet was found" in bench.trial.report[0]
        assert bench.positions[-1] == pytest.approx(12, abs=1.5)
        bench.ledger.has_jet = True
        await bench.follows_to(-10, 120)

    bench.run(story)


@pytest.mark.parametrize("moving", [False, True])
@pytest.mark.parametrize(
    ("fault", "role"), [("kill", "api"), ("pause", "api"), ("kill", "agent"), ("pause", "agent")]
)
def test_one_hold_goes_on_through_a_failover(bench, fault, role, moving):
    async def story():
        await bench.holding()
        name = role if role == "api" else await bench.active_agent()
        bench.ledger.at_um = 6
        await bench.until(lambda: not moving or bench.map.current.kind == "transition")
        getattr(bench.world, fault)(name)
        await bench.follows_to(6)
        await asyncio.sleep(65)
        (bench.world.start if fault == "kill" else bench.world.resume)(name)
        await asyncio.sleep(3)
        await bench.follows_to(0)
        await bench.send(stop=True)
        assert (await bench.ended())[0] == "interrupted"

    bench.run(story)


@pytest.mark.parametrize("ends_first", [False, True])
def test_a_move_that_a_paused_process_had_cleared_is_never_made(bench, ends_first):
    async def story():
        await bench.holding()
        submit, held_up = bench.services.steering.submit, []

        async def pausing(command, sender):
            if not held_up:
                held_up.append(command.id)
                bench.world.pause("api")
                await asyncio.sleep(0.01)
            return await submit(command, sender)

        bench.services.steering.submit, bench.ledger.at_um = pausing, 6
        await bench.until(lambda: held_up)
        bench.ledger.has_beam = False  # So the successor stays in that command's epoch.
        await asyncio.sleep(8)
        if ends_first:
            await bench.seen.ask_to_end(EndRequest("tune-t", "cancelled", "It was cancelled."))
            await bench.ended()
        bench.world.resume("api")
        await asyncio.sleep(5)
        assert held_up[0] not in dict(bench.instrument.actuations)
        assert (bench.trial.state == "ended") == ends_first

    bench.run(story)


def test_the_limit_on_moves_a_minute_holds_across_a_failover(bench):
    async def story():
        bench.ledger.has_jet = False
        await bench.begin(moves_a_minute=6, max_seconds=100)
        await asyncio.sleep(15)
        bench.world.kill("api")
        assert await bench.ended(120) == ("limit", "old")
        times = [motion.began for motion in bench.instrument.motions]
        assert len(times) > 8 and min(b - a for a, b in zip(times, times[6:], strict=False)) > 60

    bench.run(story)


def test_a_motor_that_does_not_move_ends_it(bench):
    async def story():
        bench.instrument.stalls_at = 0.0
        await bench.begin(hold=True)
        assert await bench.ended() == ("failed", "old")
        assert len(bench.positions) == 3

    bench.run(story)


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"tune": {"jet_um": (5, 5)}}, "from low to high"),
        ({"tune": {"jet_um": (9, 5)}}, "from low to high"),
        ({"tune": {"jet_um": (0, 500)}}, "limits"),
        ({"tune": {"jet_um": (0, math.nan)}}, "finite"),
        ({"tune": {"nozzle": (0, 5)}}, "nozzle"),
        ({"tune": {"sample": (0, 5)}}, "sample"),
        ({"tune": {"min_peaks": (5, 20)}}, "has none"),
        ({"tune": dict.fromkeys("abc", (0, 1))}, "at most 2"),
        ({"set": {"jet_um": 1}}, "exactly one"),
        ({"quick": True}, "`quick`"),
        ({"id": "t"}, "begins with"),
    ],
)
def test_a_bad_request_moves_nothing(bench, fields, words):
    async def story():
        with pytest.raises(InputError, match=words):
            await bench.begin(**fields)
        await asyncio.sleep(1)
        assert not bench.positions

    bench.run(story)
