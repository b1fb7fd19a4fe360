"""The buffer, the joiner and the acquisitions alone, with tiny parts at 50 Hz."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from beamloop.adapters.sls import troubles
from beamloop.adapters.sls.acquisitions import Acquisitions
from beamloop.adapters.sls.buffer import FrameBuffer
from beamloop.adapters.sls.handover import RingFrame, Trouble
from beamloop.adapters.sls.header import TICKS_HZ, Part, UserFields
from beamloop.adapters.sls.reports import Arrival
from beamloop.adapters.sls.ring import NO_ROOM, Layout
from beamloop.errors import InputError
from beamloop.model.records import JOIN_IN_DOUBT, NO_TAG

PERIOD_S = 0.02


class Bench:
    def __init__(self, n_ports=2, buffer_frames=1000, note=None):
        self.ports, self.now, self.images = range(n_ports), 0.0, []
        self.room = [buffer_frames] * n_ports
        self.buffer = FrameBuffer(n_ports, self.free, note and note.ids_differed_from)
        self.acquisitions = Acquisitions(Random(bool(note)), note, Layout(n_ports, 4, 1, 1), self.free)
        self.clock_lead_s = 0  # Of each port over the one before it.
        self.unix_lead_s = self.file_index = 0
        self.clear_at = math.inf  # While the streams are held up: since when.
        self.fields, self.alarms = {}, set()  # `fields` has what differs in the headers, by port.
        self.wait(1)

    def free(self, place, slot):
        self.room[place] += slot >= 0

    def send(self, port, index, first=1, flash=0, pulse_id=0):
        ticks = round(((index + 1) * PERIOD_S + port * self.clock_lead_s) * TICKS_HZ)
        part = Part(1, 3, 16, (1, len(self.ports)), (1, 4), port, 0, first + index, index, 1, ticks, 0)
        part.file_index = self.file_index
        part = replace(part, **self.fields.get(port, {}))
        slot, self.room[port] = (0, self.room[port] - 1) if self.room[port] else (NO_ROOM, 0)
        try:
            self.buffer.add(
                port, part, Arrival(slot, self.now, min(self.now, self.clear_at), flash, pulse_id)
            )
        except InputError as error:
            self.alarms.add(str(error))

    def shots(self, indices, first=1, ports=None):
        for index in indices:
            for port in ports or self.ports:
                self.send(port, index, first)
            self.wait(PERIOD_S)

    def end(self, *ports):
        for port in ports or self.ports:
            self.buffer.end(port)

    def wait(self, seconds):
        for _ in range(round(seconds / PERIOD_S)):
            self.now += PERIOD_S
            for frame, joined in self.buffer.take(self.now, math.inf):
                for message in self.acquisitions.messages(frame, joined, self.unix_lead_s):
                    if isinstance(message, RingFrame):
                        self.images.append(message)
                        for cell in enumerate(message.slots):
                            self.free(*cell)
                    elif isinstance(message, Trouble):
                        self.alarms.add(message.text)

    def restarted(self, after_s):
        """A gateway that has only this one's note, and adds to its images."""
        after = Bench(len(self.ports), note=self.acquisitions.note())
        after.now, after.images = self.now + after_s, self.images
        return after

    def whole(self):
        """How many frames of each run were saved with every port."""
        self.wait(3)
        keys = dict.fromkeys(image.key for image in self.images)
        return [sum(image.key == key and not image.warnings for image in self.images) for key in keys]

    def saved(self):
        return sum(bool(image.slots) for image in self.images)

    def captured(self):
        self.wait(3)
        keys = dict.fromkeys(it.key for it in self.images)
        return [1 + max(it.number for it in self.images if it.key == key) for key in keys]


def test_shots_count_once_though_one_of_two_modules_counts_from_1_again():
    it = Bench()
    it.shots(range(200), first=5000)
    for index in range(200):
        it.send(1, index)
        it.shots([200 + index], first=5000, ports=[0])
    it.end()
    assert it.captured() == [400]


def test_the_queue_of_a_receiver_that_wakes_long_after_the_end_is_no_new_acquisition():
    it = Bench()
    it.shots(range(100))
    it.shots(range(100, 200), ports=[0])
    it.end(0)
    it.wait(12)
    it.shots(range(100, 200), ports=[1])
    it.end(1)
    assert it.captured() == [200]
    it.shots(range(30), first=201)
    assert it.captured() == [200, 30]
    assert not it.images[-1].warnings


def test_an_acquisition_goes_on_after_an_outage():
    it = Bench()
    it.shots(range(100))
    it.wait(6)
    it.shots(range(400, 450))
    assert it.captured() == [450]


def test_a_full_buffer_hides_no_acquisition():
    it = Bench(buffer_frames=2)
    for first in range(1, 2400, 600):
        for index in range(600):
            it.send(0, index, first)
            it.send(1, index, first)
        it.end()
    assert it.captured() == [600] * 4


def test_frames_that_only_one_port_of_four_sends_are_captured():
    it = Bench(4)
    it.shots(range(100))
    it.shots(range(100, 200), ports=[0])
    it.end(0)
    assert it.captured() == [200]
    assert "readnrows" in it.images[-1].warnings[0]


@pytest.mark.parametrize("firsts", [(1, 1), (201, 261)])
def test_an_acquisition_that_only_one_port_of_four_sends_is_captured(firsts):
    it = Bench(4)
    it.shots(range(100))
    it.shots(range(101, 200), ports=[0])
    it.end(0)
    it.file_index += 1
    it.shots(range(60), firsts[0], ports=[0])
    it.end(0)
    it.wait(1)
    it.file_index += 1
    it.shots(range(30), firsts[1])
    assert it.captured() == [200, 60, 30]


@pytest.mark.parametrize("has_id", [False, True])
def test_ports_of_two_acquisitions_with_the_same_numbers_are_not_joined(has_id):
    it = Bench()
    it.shots(range(5), ports=[0])
    it.end(0)
    it.file_index += has_id
    it.shots(range(5))
    assert it.whole() == [0, 0 if has_id else 5]
    assert all("port 1" in " ".join(image.warnings) for image in it.images[:5])


def test_a_stall_after_lost_frames_begins_no_new_acquisition():
    it = Bench()
    it.shots(range(50))
    it.wait(5)
    for index in range(52, 300):
        it.send(0, index)
        it.send(1, index)
        it.wait(PERIOD_S * (index % 3 == 0))
    assert it.captured() == [300]


def hits_with(bench, late, count, first=1, hit_rate=0.1):
    """The ports in `late` begin so many shots later than the others, with the same numbers and timestamps."""
    random = Random(first)
    hits = [int(random.random() < hit_rate) for _ in range(count + 4)]
    for index in range(count):
        for port in bench.ports:
            bench.send(port, index, first, hits[index + 1 + late.get(port, 0)])
        bench.wait(PERIOD_S)
    bench.end()
    bench.wait(1)
    return hits


def masked_in(image):
    return {place for place, slot in enumerate(image.slots) if slot < 0}


@pytest.mark.parametrize(
    ("n_ports", "late"),
    [(2, {1: 1}), (4, {0: 1}), (4, {0: -1}), (4, {2: 1, 3: 1}), (16, {4: 1, 5: 1}), (16, {0: 3, 9: -1})],
)
def test_a_module_that_begins_one_shot_later_with_the_same_number_and_timestamp_is_masked(n_ports, late):
    bench = Bench(n_ports)
    hits = hits_with(bench, late, 400)
    noticed = next(image.number for image in bench.images if masked_in(image) == set(late))
    assert sum(hits[:noticed]) < 20
    assert all(masked_in(image) == set(late) for image in bench.images[noticed:])
    assert troubles.OUT_OF_STEP.format(min(late)) in bench.images[-1].warnings


def test_a_module_that_was_out_of_step_is_used_again_only_once_hits_show_that_it_is_in_step():
    bench = Bench(4)
    for first in 1, 301:
        hits_with(bench, {2: 1}, 300, first)
    assert all(masked_in(image) == {2} for image in bench.images[300:])
    hits_with(bench, {}, 200, 601)
    assert masked_in(bench.images[600]) == {2}
    assert not any(image.warnings for image in bench.images[700:])


@pytest.mark.parametrize(("n_ports", "late"), [(2, {0}), (4, {2, 3}), (4, {1}), (4, set())])
def test_pulse_ids_show_a_module_that_is_out_of_step_from_the_first_frame_on(n_ports, late):
    bench = Bench(n_ports)
    for index in range(20):
        for port in bench.ports:
            bench.send(port, index, pulse_id=0 if late == {1} and port == 3 else 900 + index + (port in late))
    bench.wait(1)
    assert [(image.pulse_id, masked_in(image)) for image in bench.images] == [
        (900 + n, late) for n in range(20)
    ]


@pytest.mark.xfail(strict=True, reason="Without hits, only the noise tells its parts from the right ones.")
def test_a_module_that_is_out_of_step_is_masked_before_any_hit_has_come():
    bench = Bench()
    hits_with(bench, {1: 1}, 50, hit_rate=0)
    assert masked_in(bench.images[25]) == {1}


@pytest.mark.parametrize("set_back", [False, True])
@pytest.mark.parametrize("count", [1, 3, 5])
def test_a_backlog_of_short_acquisitions_is_joined_though_one_port_is_read_ahead(count, set_back):
    it = Bench()
    for turn in range(12):
        for port, number in (0, turn), (1, turn - 2):
            if 0 <= number < 10:
                it.file_index = number * set_back
                for index in range(count):
                    it.now += 0.001
                    it.send(port, index, 1 if set_back else 1 + number * count)
                it.end(port)
    assert it.captured() == [count] * 10
    assert not any(image.warnings for image in it.images)


@pytest.mark.parametrize("first", [51, 1])
def test_a_module_that_lost_a_last_frame_begins_the_next_acquisition_alone(first):
    it = Bench()
    it.shots(range(49))
    it.shots([49], ports=[0])
    it.end()
    it.wait(2)
    it.file_index += 1
    it.shots(range(50), first, ports=[1])
    assert it.captured() == [50, 50]
    assert it.saved() == 100


@pytest.mark.parametrize("count", [50, 10, 4, 2, 1])
@pytest.mark.parametrize("named_by", ["its file", "a JSON field", "numbers that run on"])
def test_the_last_few_frames_of_an_acquisition_whose_start_an_outage_hid_get_their_own_run(named_by, count):
    it = Bench()
    it.shots(range(100))
    it.wait(6)
    it.file_index += named_by == "its file"
    if named_by == "a JSON field":
        it.fields = {port: {"add_json_header": UserFields("second")} for port in it.ports}
    it.shots(range(150, 150 + count), first=101 if named_by == "numbers that run on" else 1)
    assert it.captured() == [100, 150 + count]
    assert it.whole() == [100, count]


@pytest.mark.parametrize("count", [1, 50])
@pytest.mark.parametrize("shown_by", ["the end before", "an earlier fall"])
def test_a_fall_without_an_id_gets_its_own_run_though_an_outage_hid_it(shown_by, count):
    it = Bench()
    it.shots(range(100))
    if shown_by == "the end before":
        it.end()
    if shown_by == "an earlier fall":
        it.shots(range(50))
    it.wait(6)
    it.shots(range(250, 250 + count))
    before = [100, 50] if shown_by == "an earlier fall" else [100]
    assert it.captured() == [*before, 250 + count]
    assert it.whole() == [*before, count]


@pytest.mark.parametrize("count", [1, 50])
def test_a_fall_to_another_first_number_gets_its_own_run_though_an_outage_hid_it(count):
    it = Bench()
    it.shots(range(100), first=51)
    it.wait(6)
    it.shots(range(250, 250 + count))
    assert it.captured() == [100, 250 + count]
    assert it.whole() == [100, count]


@pytest.mark.parametrize("n_ports", [1, 2, 4])
def test_every_acquisition_is_saved_though_the_detector_is_switched_off_and_on_twice(n_ports):
    it = Bench(n_ports)
    for first in 1, 31, 1, 31, 1:
        it.shots(range(30), first)
        it.end()
    assert it.whole() == [30] * 5
    assert it.alarms == {troubles.NUMBERS_RESTARTED}


@pytest.mark.parametrize("cure", ["numbers that run on", "a higher number", "a new id"])
@pytest.mark.parametrize("n_ports", [1, 2, 4])
def test_a_fall_to_the_same_number_without_an_id_is_saved_and_so_is_what_follows(n_ports, cure):
    it = Bench(n_ports)
    for first in 5000, 1, 1:
        it.shots(range(30), first)
        it.end()
    it.file_index += cure == "a new id"
    it.shots(range(30), {"numbers that run on": 31, "a higher number": 9000, "a new id": 1}[cure])
    assert it.captured() == [30] * 4
    assert it.whole() == [30] * 4


HIDDEN_FALL = pytest.mark.xfail(
    strict=True, reason="A stream that was only held up has the very same headers."
)


@HIDDEN_FALL
def test_a_first_fall_without_an_id_is_noticed_though_an_outage_hid_every_sign_of_it():
    it = Bench()
    it.shots(range(100))
    it.wait(6)
    it.shots(range(150, 200))
    assert it.captured() == [100, 200]


@HIDDEN_FALL
def test_a_port_that_lost_the_acquisition_before_a_first_fall_is_not_joined_with_it():
    it = Bench()
    it.shots(range(5), ports=[0])
    it.shots(range(5), ports=[1])  # These are of the second acquisition, which port 0 is late with.
    assert it.whole() == [0]


@pytest.mark.parametrize("n_ports", [2, 4])
def test_no_shot_is_saved_twice_if_half_of_the_ports_get_a_new_id_some_frames_before_the_others(n_ports):
    bench = Bench(n_ports)
    bench.shots(range(20))
    bench.fields = {port: {"file_index": 1} for port in range(n_ports // 2)}
    bench.shots(range(20, 25))
    bench.file_index = 1
    bench.shots(range(25, 40))
    bench.wait(3)
    assert [image.number for image in bench.images if image.slots] == list(range(40))


def test_an_id_that_was_used_before_is_not_new():
    it = Bench()
    for it.file_index in 0, 1, 0, 2:
        it.shots(range(10))
        it.end()
    assert it.whole() == [10] * 4
    assert it.alarms == {troubles.NUMBERS_RESTARTED}


@pytest.mark.parametrize("skipped", [0, 1])
@pytest.mark.parametrize("n_ports", [2, 4])
def test_a_restarted_module_is_masked_until_the_numbers_are_level_again(n_ports, skipped):
    it = Bench(n_ports)
    it.shots(range(30), first=1)
    for first, own_first in (31, 1), (61, 31):
        it.end()
        for index in range(30):
            it.send(0, index, own_first)
            it.shots([index], first, ports=it.ports[1:])
    assert it.images[-1].warnings == (troubles.MISMATCHED.format(0),)
    it.end()
    it.shots(range(30), first=91 + skipped)
    assert it.captured() == [30] * 4
    assert it.whole() == [30, 0, 0, 29]  # It follows the others once their first frame is out.


def test_a_restarted_receiver_is_joined_by_numbers_that_run_on_whatever_its_file_index():
    it = Bench()
    for turn, own_index in enumerate([5, 0, 1]):
        it.file_index, it.fields = 5 + turn, {1: {"file_index": own_index}}
        it.shots(range(30), first=1 + 30 * turn)
        it.end()
    assert it.whole() == [30] * 3


def with_a_restarted_receiver():
    """Its third acquisition is under way."""
    it = Bench()
    for turn, own_index in enumerate([3, 0, 0]):
        it.end()
        it.file_index, it.fields = 3, {1: {"file_index": own_index}}
        it.shots(range(30), first=1 + 30 * turn)
    return it


@pytest.mark.parametrize("ports", [(0, 1), (1, 0)])
def test_a_restarted_gateway_still_joins_a_receiver_that_has_lost_its_file_index(ports):
    before = with_a_restarted_receiver()
    after = before.restarted(50 * PERIOD_S)
    after.file_index, after.fields = before.file_index, before.fields
    after.shots(range(80, 100), first=61, ports=ports)
    assert after.captured() == [30, 30, 100]
    assert after.whole() == [30, 30, 50]


def test_but_not_if_the_numbers_have_fallen_while_it_was_down():
    before = with_a_restarted_receiver()
    after = before.restarted(5)
    after.file_index, after.fields = before.file_index, before.fields
    after.shots(range(30))
    assert after.whole() == [30, 30, 30, 0]


def test_a_receiver_with_another_file_index_is_masked_by_name_while_the_numbers_are_set_back():
    it = Bench()
    for it.file_index, own_index in (1, 1), (2, 12), (3, 13), (20, 20):
        it.fields = {1: {"file_index": own_index}}
        it.shots(range(30))
        it.end()
    assert it.captured() == [30] * 4
    assert it.whole() == [30, 0, 0, 30]
    assert it.images[70].warnings == (troubles.MISMATCHED.format(1),)


def test_empty_frames_that_run_ahead_of_the_detector_are_no_fall():
    it = Bench()
    it.shots(range(30))
    it.fields = {1: {"packet_number": 0}}
    it.shots(range(30, 90), ports=[1])
    it.end()
    it.fields = {}
    it.shots(range(30), first=31)
    assert it.whole() == [30, 30]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("first", "captured"), [(301, 300), (1, 100), (10**9, 100)])
def test_the_next_acquisition_bounds_what_was_missed_if_the_numbers_ran_on(restarts, first, captured):
    it = Bench()
    it.shots(range(100))
    it.wait(5)
    it = it.restarted(1) if restarts else it
    it.file_index += 1
    it.shots(range(30), first)
    assert it.captured() == [captured, 30]
    assert it.saved() == 130


@pytest.mark.parametrize("first", [101, 102, 301])
def test_a_restarted_gateway_reports_the_numbers_of_acquisitions_that_it_missed_whole(first):
    it = Bench()
    it.shots(range(100))
    assert list(it.acquisitions.end())
    it = it.restarted(10)
    it.shots(range(30), first)
    assert it.captured() == [100, 30]
    assert it.alarms == ({troubles.NUMBERS_MISSED.format(101, 300)} if first == 301 else set())


def test_the_last_few_frames_of_an_acquisition_stay_in_its_run_if_they_are_held_up_after_a_gap():
    it = Bench(1)
    it.shots(range(100))
    it.wait(6)
    for index in range(150, 153):
        it.send(0, index)
    assert it.captured() == [153]


def test_the_module_that_missed_a_trigger_is_the_one_that_the_next_acquisition_masks():
    it = Bench()
    it.shots(range(49))
    it.shots([49], ports=[0])
    it.end()
    it.wait(2)
    for index in range(50):
        it.send(1, index, first=50)
        it.shots([index], first=51, ports=[0])
    it.end()
    assert it.captured() == [50, 50]
    assert "port 1" in " ".join(it.images[75].warnings)


def test_a_tail_that_was_held_up_and_drains_slowly_stays_in_its_run():
    it = Bench(1)
    it.shots(range(100))
    it.wait(6)
    for index in range(140, 150):
        it.now += PERIOD_S / 1.5
        it.send(0, index)
    assert it.captured() == [150]


@pytest.mark.parametrize("n_ports", [2, 4])
def test_a_receiver_that_restarts_in_an_acquisition_does_not_split_it(n_ports):
    it = Bench(n_ports)
    it.shots(range(50))
    for index in range(50):
        it.send(0, index, first=51)
        it.shots([50 + index], ports=it.ports[1:])
    assert it.captured() == [100]


@pytest.mark.parametrize("clock_lead_s", [0, 7])
@pytest.mark.parametrize("count", [1, 50])
def test_a_port_that_has_seen_one_end_more_is_joined_while_it_is_in_time(count, clock_lead_s):
    it = Bench()
    it.clock_lead_s = clock_lead_s
    for it.file_index in range(2):
        it.end(1)
        it.wait(1)
        it.shots(range(count))
        it.end()
    assert it.captured() == [count] * 2
    assert not any(image.warnings for image in it.images)


def test_a_port_that_is_an_acquisition_ahead_in_a_backlog_gives_neither_pixels_nor_times():
    it = Bench()
    it.clock_lead_s = -0.01
    it.fields = {1: {"file_index": 1}}
    it.end(1)
    for index in range(30):
        it.now += 0.001
        it.send(0, index)
        it.send(1, index)
    it.end()
    assert it.captured() == [30]
    assert all("port 1" in " ".join(image.warnings) for image in it.images)
    assert [image.time_s for image in it.images] == pytest.approx([PERIOD_S * n for n in range(1, 31)])


@pytest.mark.parametrize("step_s", [0, -30, 30])
def test_a_gateway_that_restarts_after_a_step_of_the_clock_carries_on_the_run(step_s):
    before = Bench()
    before.shots(range(100))
    after = before.restarted(50 * PERIOD_S)
    after.unix_lead_s = step_s
    after.shots(range(150, 200))
    assert after.captured() == [200]


@pytest.mark.parametrize("later_s", [-4, -1.5, 1.5, 4])
def test_a_restarted_gateway_carries_on_the_run_though_the_stream_is_later_or_earlier_than_it_was(later_s):
    before = Bench()
    before.shots(range(500))
    after = before.restarted(250 * PERIOD_S + later_s)
    after.shots(range(750, 800))
    assert after.captured() == [800]


@pytest.mark.parametrize("pause_s", [-4, 0, 5])  # Below zero, the first acquisition's stream was late.
@pytest.mark.parametrize("n_missed", [0, 250, 2000])
def test_but_it_begins_a_run_for_the_next_acquisition_of_the_same_numbers(n_missed, pause_s):
    before = Bench()
    before.shots(range(500))
    after = before.restarted(pause_s + n_missed * PERIOD_S)
    after.shots(range(n_missed, n_missed + 50))
    assert after.captured() == [500, n_missed + 50]


def test_a_port_that_is_always_a_little_late_is_joined_though_it_has_lost_count():
    it = Bench()
    it.end(0)
    for index in range(54):
        if index < 50:
            it.send(0, index)
        if index >= 4:
            it.send(1, index - 4)
        it.wait(PERIOD_S)
    assert it.captured() == [50]
    assert not any(image.warnings for image in it.images)


def test_a_port_that_lost_one_of_many_like_acquisitions_is_joined_with_the_next():
    it = Bench()
    for ports in (0, 1), (0, 1), (0,), (0, 1), (1, 0):
        it.shots(range(30), ports=ports)
        it.end(*ports)
        it.wait(1)
    assert it.captured() == [30] * 5
    assert it.whole() == [30, 30, 0, 30, 30]


@pytest.mark.parametrize("loses", [False, True])
@pytest.mark.parametrize(("pulse_id", "tag"), [(0, JOIN_IN_DOUBT), (7, NO_TAG)])
def test_a_backlog_of_like_acquisitions_is_saved_and_is_in_doubt_without_pulse_ids(loses, pulse_id, tag):
    it = Bench()
    it.shots(range(30))
    it.end(*it.ports[loses:])
    it.clear_at = it.now
    it.wait(5)
    for index in range(30):
        for port in it.ports:
            it.send(port, index, pulse_id=pulse_id)
    assert it.captured() == [30, 30]
    assert it.saved() == 60
    assert {(image.tag, image.warnings) for image in it.images[30:]} == {
        (tag, (troubles.IN_DOUBT,) * (tag != NO_TAG))
    }


@pytest.mark.parametrize("has_id", [False, True])
@pytest.mark.parametrize("n_ports", [2, 4])
def test_an_acquisition_is_saved_though_only_the_ports_send_it_that_lacked_the_one_before(n_ports, has_id):
    it = Bench(n_ports)
    for turn, ports in enumerate([it.ports, it.ports[: n_ports // 2], it.ports[n_ports // 2 :]]):
        it.file_index = turn * has_id
        it.shots(range(30), 1 if has_id else 1 + 30 * turn, ports)
        it.end(*ports)
        it.wait(1)
    assert it.captured() == [30] * 3
    assert it.saved() == 90


def test_a_backlog_in_which_a_port_lacks_one_of_two_like_acquisitions_joins_none_unmarked():
    it = Bench()
    it.shots(range(30))
    it.end(*it.ports)
    it.clear_at = it.now
    it.wait(5)
    for index in range(30):  # Port 0 sends the second acquisition, and port 1 the third.
        for port in it.ports:
            it.send(port, index)
    it.end(*it.ports)
    for index in range(30):
        it.send(0, index)
    it.end(0)
    it.wait(3)
    assert {image.tag for image in it.images[30:60]} == {JOIN_IN_DOUBT}
