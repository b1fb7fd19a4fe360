"""Motor records that have lost their controller or are disabled, in virtual time.

`Ioc` stands in for Channel Access and one record. It behaves as the real record was seen to in
journal/motor-record-faults.md, which caproto's imitation does not. Its moves take no time.
"""

import asyncio
from collections import defaultdict
from contextlib import suppress

import pytest

from beamloop.config.instrument import KnobConfig
from beamloop.control.epics.motors import EpicsMotors, Stopping
from beamloop.errors import Refused, Unreachable
from beamloop.sim.virtual import World

STALL, PROBLEM, COMM_ERROR = 1 << 6, 1 << 9, 1 << 12
PAUSE = 1  # Of SPMG.


class Ioc:
    def __init__(self):
        self.fields = defaultdict(float, DMOV=1, DISV=1, SPMG=3)
        self.faults = self.disable_link = 0
        self.at_limit = self.driver_hangs = False
        self.reversing = False  # It is braking, because its new target lies the other way.
        self.monitors, self.forbidden = {}, set()

    async def open(self, names, ioc):
        pass

    def monitor(self, name, on_value, on_connection):
        self.monitors[name.partition(".")[2]] = on_value

    def connected(self, name):
        return True

    def writable(self, name):
        return name not in self.forbidden

    async def read(self, *names):
        return [self.fields[name.partition(".")[2]] for name in names]

    async def write(self, name, value):
        if not self.fields["DISP"]:
            self.fields[name.partition(".")[2]] = value
            self.process()

    def report(self, faults=None):
        """The driver calls back: on a change, or when asked."""
        self.faults = self.faults if faults is None else faults
        if not self.driver_hangs:
            self.process(from_driver=True)

    def process(self, from_driver=False):
        fields = self.fields
        fields["DISA"] = self.disable_link
        if self.disable_link:
            return self.alarm(0, 18)
        if from_driver:
            fields["MSTA"], fields["STUP"] = self.faults, 0
        if fields.pop("STOP", 0):
            if not fields["DMOV"] and not self.reversing:  # Otherwise a stop leaves VAL as it is.
                fields["VAL"] = fields["LVAL"] = fields["RBV"]
            fields["DMOV"] = 1
            asyncio.get_running_loop().call_later(0.02, self.report)  # The driver answers every command.
        elif fields["SPMG"] == PAUSE:
            pass
        elif fields["VAL"] != fields["LVAL"]:
            fields["RBV"] = fields["LVAL"] = fields["VAL"]
        elif not from_driver:
            fields["STUP"] = 2
            asyncio.get_running_loop().call_later(0.02, self.report)
        bits = int(fields["MSTA"])
        if self.at_limit:
            return self.alarm(1, 4)
        fields["MSTA"] = bits & ~COMM_ERROR
        return self.alarm(*((3, 9) if bits & COMM_ERROR else (2, 7) if bits else (0, 0)))

    def alarm(self, severity, status):
        self.fields |= {"SEVR": severity, "STAT": status}
        self.monitors.get("STAT", float)(status)


def with_motor(story):
    async def begin():
        await motors.open()
        await story(ioc, motors)

    world, ioc = World(), Ioc()
    motors = EpicsMotors(world.host("agent"), ioc, {"z": KnobConfig((0.0, 9.0), pv="m")})
    world.run(begin())


async def permitted():
    pass


async def move(motors, target):
    await motors.check({"z": target})
    await motors.move({"z": target}, permitted)


@pytest.mark.parametrize("at_limit", [False, True])
@pytest.mark.parametrize("fault", [PROBLEM, COMM_ERROR])
def test_a_record_without_its_controller_is_neither_believed_nor_moved_until_it_is_back(fault, at_limit):
    async def story(ioc, motors):
        before, ioc.at_limit = await motors.read(), at_limit
        ioc.report(fault)
        with pytest.raises(Unreachable, match="controller"):
            await motors.read()
        with pytest.raises(Refused, match="controller"):
            await move(motors, 1.0)
        ioc.report(0)
        after = await motors.read()
        assert after.values == {"z": 0} and after.stamp != before.stamp
        await move(motors, 2.0)
        assert (await motors.read()).values == {"z": 2}

    with_motor(story)


@pytest.mark.parametrize("ours", [True, False])
def test_a_stop_that_clears_the_alarm_does_not_make_the_record_healthy(ours):
    async def story(ioc, motors):
        ioc.report(COMM_ERROR)
        await (motors.stop(1, permitted) if ours else ioc.write("m.STOP", 1))
        assert ioc.fields["SEVR"] == 0
        with pytest.raises(Unreachable, match="communication error"):
            await motors.read()
        assert ioc.fields["SEVR"] == 3, "the alarm is back for the next agent, and for everybody else"

    with_motor(story)


@pytest.mark.parametrize(
    ("state", "words"),
    [({"faults": COMM_ERROR}, "communication error"), ({"driver_hangs": True}, "no status")],
)
def test_a_fault_that_no_field_shows_is_found_before_the_target_is_written(state, words):
    async def story(ioc, motors):
        vars(ioc).update(state)
        with pytest.raises(Refused, match=words):
            await move(motors, 1.0)
        assert ioc.fields["VAL"] == 0

    with_motor(story)


def test_a_stalled_motor_still_has_a_position_and_can_be_moved():
    async def story(ioc, motors):
        ioc.report(STALL)
        await move(motors, 1.0)
        assert (await motors.read()).values == {"z": 1}

    with_motor(story)


def test_a_record_that_ignores_writes_refuses_a_move_and_admits_a_stop_that_failed():
    async def story(ioc, motors):
        ioc.fields["DISP"] = 1
        with pytest.raises(Refused, match="DISP"):
            await move(motors, 1.0)
        await motors.stop(1, permitted)
        assert (await motors.read()).values == {"z": 0}
        ioc.fields["DMOV"] = 0
        with pytest.raises(Refused, match="ignored the stop"):
            await motors.stop(2, permitted)

    with_motor(story)


@pytest.mark.parametrize("after_the_check", [False, True])
def test_a_record_disabled_by_its_link_does_not_move_when_it_is_enabled_again(after_the_check):
    async def story(ioc, motors):
        with pytest.raises(Refused, match="SDIS"):
            ioc.disable_link = not after_the_check
            await motors.check({"z": 1.0})
            ioc.disable_link = 1
            await motors.move({"z": 1.0}, permitted)
        assert (await motors.read()).values == {"z": 0}
        ioc.disable_link = 0
        ioc.report()
        assert (await motors.read()).values == {"z": 0}

    with_motor(story)


def test_a_stop_that_is_lost_with_its_connection_is_written_again_while_the_motor_moves(monkeypatch):
    async def lost(*_):
        raise Refused("The connection was reset.")

    async def story(ioc, motors):
        ioc.fields["DMOV"], noted = 0, []
        with monkeypatch.context() as patch, pytest.raises(Unreachable):
            patch.setattr(ioc, "write", lost)
            await motors.stop(1, permitted, note=noted.append)
        assert noted == [Stopping(left=("z",))]
        await motors.stop(1, permitted, *noted)
        assert ioc.fields["DMOV"] == 1

    with_motor(story)


@pytest.mark.parametrize("late_target", [False, True])
def test_a_motor_that_is_braking_gets_one_stop_though_the_readings_had_failed(monkeypatch, late_target):
    written, noted = [], []

    async def brake(name, _):
        written.append(name)

    async def story(ioc, motors):
        ioc.fields["DMOV"] = 0
        for field in ("VAL", "DMOV"):
            ioc.monitors[field](ioc.fields[field])
        monkeypatch.setattr(ioc, "write", brake)
        await asyncio.sleep(2)
        while not noted or noted[-1].left:
            with suppress(Unreachable):
                await motors.stop(1, permitted, noted[-1] if noted else None, noted.append)
            ioc.fields["VAL"] = ioc.fields["LVAL"] = 5.0 * late_target
            await asyncio.sleep(0.1)
        assert written == ["m.STOP"] * (1 + late_target)

    with_motor(story)


@pytest.mark.parametrize("after_a_fault", [False, True])
def test_a_target_that_somebody_left_in_a_disabled_record_is_not_started(after_a_fault):
    async def story(ioc, motors):
        if after_a_fault:
            ioc.report(COMM_ERROR)
            ioc.faults = 0
        ioc.disable_link = 1
        await ioc.write("m.VAL", 7.0)
        ioc.disable_link = 0
        for attempt in motors.read(), motors.check({"z": 1.0}):
            with suppress(Refused, Unreachable):
                await attempt
        assert ioc.fields["RBV"] == 0

    with_motor(story)


async def leave_a_target(ioc, target):
    ioc.disable_link = 1
    await ioc.write("m.VAL", target)


@pytest.mark.parametrize("enabled_first", [False, True])
def test_a_stop_takes_back_a_target_that_a_record_at_rest_has_stored(enabled_first):
    async def story(ioc, motors):
        await move(motors, 2.0)
        await leave_a_target(ioc, 7.0)
        ioc.disable_link = not enabled_first
        await motors.stop(1, permitted)
        ioc.disable_link = 0
        ioc.report()
        await asyncio.sleep(1)
        assert (ioc.fields["RBV"], ioc.fields["VAL"]) == (2, 2)

    with_motor(story)


def test_a_motor_that_is_stopped_while_it_brakes_to_reverse_does_not_go_on_to_its_new_target():
    async def story(ioc, motors):
        ioc.fields |= {"LVAL": 9.0, "RBV": 5.0, "VAL": 1.0, "DMOV": 0}
        ioc.reversing = True
        await motors.stop(1, permitted)
        await asyncio.sleep(1)
        assert ioc.fields["RBV"] == 5

    with_motor(story)


def test_a_stop_ends_the_silence_of_a_record_with_a_fault_and_a_stored_target_without_moving_it():
    async def story(ioc, motors):
        ioc.report(COMM_ERROR)
        await leave_a_target(ioc, 7.0)
        ioc.faults = ioc.disable_link = 0
        with pytest.raises(Unreachable, match="beamloop steer --stop"):
            await motors.read()
        await motors.stop(1, permitted)
        await asyncio.sleep(1)
        assert (await motors.read()).values == {"z": 0}

    with_motor(story)


def test_a_stop_that_may_not_take_a_stored_target_back_fails_and_does_not_start_it():
    async def story(ioc, motors):
        await leave_a_target(ioc, 7.0)
        ioc.disable_link, ioc.forbidden = 0, {"m.VAL"}
        with pytest.raises(Refused, match="holds a target"):
            await motors.stop(1, permitted)
        await asyncio.sleep(1)
        assert ioc.fields["RBV"] == 0

    with_motor(story)


def test_a_stop_leaves_in_sight_the_target_of_a_motor_that_a_person_has_paused():
    """The real record has copied that target to DVAL, and goes there at Go whatever VAL was set back to."""

    async def story(ioc, motors):
        ioc.fields["SPMG"] = PAUSE
        await ioc.write("m.VAL", 7.0)
        with pytest.raises(Refused, match="will move to 7 when that is switched to Go"):
            await motors.stop(1, permitted)
        await asyncio.sleep(1)
        assert (ioc.fields["RBV"], ioc.fields["VAL"]) == (0, 7)

    with_motor(story)


def test_a_stop_is_written_to_a_record_that_answers_no_read(monkeypatch):
    async def silent(*_):
        raise Unreachable("It does not answer.")

    async def story(ioc, motors):
        ioc.fields["DMOV"] = 0
        monkeypatch.setattr(ioc, "read", silent)
        with pytest.raises(Unreachable):
            await motors.stop(1, permitted)
        assert ioc.fields["DMOV"] == 1

    with_motor(story)


def test_a_record_that_is_enabled_but_has_not_been_processed_since_is_moved():
    async def story(ioc, motors):
        ioc.fields["DISA"] = 1
        await move(motors, 1.0)
        assert (await motors.read()).values == {"z": 1}

    with_motor(story)


def test_a_target_that_a_person_gives_during_the_commit_is_not_overwritten():
    async def story(ioc, motors):
        async def commit():
            await ioc.write("m.VAL", 7.0)
            ioc.monitors["VAL"](7.0)

        ioc.monitors["VAL"](0.0)
        with pytest.raises(Refused, match="meanwhile"):
            await motors.move({"z": 2.0}, commit)
        assert ioc.fields["RBV"] == 7

    with_motor(story)
