"""Lags that the cluster file leaves out, or declares too short."""

import asyncio

import msgspec
import pytest

from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control.agent.readback_lag import MOVES_KEPT
from tests.control.bench import RATE_HZ, Bench
from tests.control.test_lost_hutch import alarms_of


def instrument_from(text):
    return msgspec.toml.decode(f'counter = "a:1"\nmotors = "a:1"\n{text}', type=InstrumentConfig)


@pytest.mark.parametrize(("text", "lag_s"), [("", 0.25), ("counter_lag_s = 0", 0), ("counter_lag_s = 1", 1)])
def test_the_counters_lag_is_0_only_if_that_is_written(text, lag_s):
    written = msgspec.toml.encode(instrument_from(text))
    assert msgspec.toml.decode(written, type=InstrumentConfig).counter_lag_s == lag_s


def test_a_counter_pv_gets_no_default_lag():
    with pytest.raises(msgspec.ValidationError, match="needs `counter_lag_s`"):
        instrument_from('counter_pv = "images"')


@pytest.mark.parametrize(
    ("text", "lag_s"),
    [
        ("knobs.jet_um = {}", 0.1),
        ("knobs.jet_um = {}\nreadback_lag_s = 0", 0),
        ('knobs.sample = { manual = true, start = "a" }', 0),
    ],
)
def test_a_readbacks_lag_is_0_only_if_that_is_written(text, lag_s):
    written = msgspec.toml.encode(instrument_from(text))
    assert msgspec.toml.decode(written, type=InstrumentConfig).readback_lag_s == lag_s


def test_only_knobs_that_are_known_to_act_at_once_need_no_lag():
    flowing = ("dilution", "sample", "Sample", "flow_ul_min", "sample_flow", "pump_flow", "ligand_mm")
    flowing += ("ph", "temperature", "pressure", "overflow", "salt_um", "mixing_delay_ms", "valve")
    flowing += ("dilution_x", "buffer_x", "det_concentration", "mixing_ns")
    others = ("jet_um", "distance_mm", "sample_x", "photon_ev", "pump_delay_ps", "pump_energy_uj")
    assert (
        instrument_from("".join(f"knobs.{name} = {{}}\n" for name in flowing + others)).knobs_lacking_a_lag
        == flowing
    )
    declared = msgspec.toml.encode(instrument_from("knobs.sample = { lag_s = 0 }"))
    assert msgspec.toml.decode(declared, type=InstrumentConfig).knobs_lacking_a_lag == ()


def without_dilutions_lag():
    """The new sample really needs 20 s to reach the beam."""
    bench = Bench(agents=1, more_knobs={"dilution": KnobConfig((0.1, 64.0))})
    bench.instrument.effective_at = lambda motion: motion.ended + (20 if motion.knob == "dilution" else 0)
    return bench


def test_a_knob_that_lacks_its_lag_is_refused_by_name_and_the_others_move_as_quickly():
    bench = without_dilutions_lag()

    async def story():
        for fields in ({"set": {"dilution": 2.0}}, {"step": {"dilution": 1.0, "jet_um": 1.0}}):
            reply = await bench.send(**fields)
            assert reply.status == "rejected"
            assert "dilution cannot be steered until it has `lag_s`" in reply.reason
        assert await alarms_of(bench, "agent0") == (reply.reason,)
        await bench.change(set={"jet_um": 5.0})
        assert bench.world.now() < 2

    bench.run(story)


def test_a_turn_by_hand_of_a_knob_that_lacks_its_lag_is_waited_for():
    bench = without_dilutions_lag()

    async def story():
        bench.instrument.turn("dilution", 2.0)
        await asyncio.sleep(62)
        assert (bench.map.current.kind, bench.map.current.setting["dilution"]) == ("steady", 2.0)
        assert bench.map.final_end(bench.map.current) > bench.map.current.first_frame

    bench.run(story)


def test_so_is_one_that_shows_no_motion_and_comes_while_another_knobs_lag_runs():
    bench = without_dilutions_lag()

    async def story():
        await bench.send(set={"sample": "thaumatin"})
        await asyncio.sleep(0.5)
        bench.instrument.move_s = 1e-6
        bench.instrument.turn("dilution", 2.0)
        await asyncio.sleep(62)
        assert (bench.map.current.kind, bench.map.current.setting["dilution"]) == ("steady", 2.0)

    bench.run(story)


def delay_readback(bench, lag_s):
    bench.instrument.readback_time = lambda: bench.world.now() - lag_s


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize(("declared_s", "true_s"), [(0.0, 0.15), (0.0, 0.6), (0.0, 1.5), (0.1, 0.6)])
def test_a_move_shows_the_readbacks_lag_and_a_later_turn_by_hand_is_allowed_for(declared_s, true_s, takeover):
    bench = Bench(readback_lag_s=declared_s)
    delay_readback(bench, true_s)

    async def story():
        await asyncio.sleep(1)
        moved = await bench.change(set={"jet_um": 5.0})
        assert (moved.number, moved.setting["jet_um"]) == (2, 5.0)
        assert "readback_lag_s" in " ".join(moved.warnings)
        if takeover:
            bench.world.kill(await bench.active_agent())
        await asyncio.sleep(6)
        bench.instrument.turn("jet_um", 9.0)
        turned_at = bench.instrument.series()[0].captured
        await bench.settled(moved.number)
        assert turned_at - 0.2 * RATE_HZ < bench.map.final_end(moved) <= turned_at

    bench.run(story)


def test_a_measured_lag_is_forgotten_once_the_readback_is_prompt_again():
    bench = Bench()

    async def story():
        delay_readback(bench, 1.0)
        await bench.change(set={"jet_um": -1.0})
        delay_readback(bench, 0.0)
        for position in range(MOVES_KEPT):
            moved = await bench.change(set={"jet_um": float(position)})
        await asyncio.sleep(2)
        assert moved.warnings == ()
        assert bench.world.now() - bench.times(moved)[1] < 0.2

    bench.run(story)


@pytest.mark.parametrize("lag_s", [0.0, 0.3])
def test_neither_a_true_declaration_nor_a_pause_of_the_agent_lengthens_the_lag(lag_s):
    bench = Bench(agents=1, readback_lag_s=lag_s)
    move = bench.instrument.move

    def move_and_pause(command, targets):
        move(command, targets)
        bench.world.pause("agent0")
        asyncio.get_running_loop().call_later(0.4, bench.world.resume, "agent0")

    async def story():
        for position in range(1, 9):
            bench.instrument.move = move if position % 2 else move_and_pause
            await bench.change(set={"jet_um": float(position)})
            assert msgspec.json.decode(await bench.store.get("agent/head"))["readback_delays_s"] == []

    bench.run(story)


def test_a_move_that_the_gateway_ignores_fails_without_costing_frames_or_showing_a_lag():
    bench = Bench()
    bench.instrument.move = lambda command, targets: None

    async def story():
        await asyncio.sleep(1)
        after = await bench.change(set={"jet_um": 5.0})
        assert after.warnings == ("readback: jet_um stopped at 0, not at 5.",)
        assert after.first_frame - bench.map.epochs[0].end_frame < 0.15 * RATE_HZ

    bench.run(story)
