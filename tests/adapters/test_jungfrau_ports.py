"""A port's own parts: its subscriber against a real libzmq, and what it sees in the pixels."""

import os
import socket
import subprocess
import sys
import time
from collections import defaultdict, deque
from contextlib import closing, contextmanager
from random import Random

import numpy as np
import pytest
import zmq

from beamloop.adapters.sls.admission import Admission
from beamloop.adapters.sls.flashes import Flashes
from beamloop.adapters.sls.lockstep import Lockstep
from beamloop.adapters.sls.port import PortReader
from beamloop.adapters.sls.reports import REPORT
from beamloop.adapters.sls.ring import NO_ROOM, Layout, Ring
from beamloop.adapters.sls.subscriber import Subscriber
from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError
from tests.adapters.sls import Detector
from tests.adapters.test_jungfrau_stream import Message


@contextmanager
def publishing(kind=zmq.XPUB):
    with zmq.Context() as context, context.socket(kind) as publisher:
        publisher.linger = 0
        publisher.bind(f"tcp://{(address := next(free_addresses()))}")
        yield publisher, address


@contextmanager
def subscribed():
    with publishing() as (publisher, address), closing(Subscriber(address)) as subscriber:
        subscriber.subscribe()
        assert publisher.recv() == b"\x01"
        yield publisher, subscriber


def await_message(subscriber):
    while not subscriber.has_message():
        pass


@pytest.mark.parametrize("size", [0, 1, 255, 256, 2039, 2048, 1 << 19, 3 << 20])
def test_a_part_is_read_into_a_target_of_its_size_and_is_discarded_otherwise(size):
    parts = [np.random.default_rng(seed).bytes(size) for seed in range(3)]
    with subscribed() as (publisher, subscriber):
        for part in parts:
            publisher.send_multipart([b"header", part])
        for part, room in zip(parts, [size, size + 1, size], strict=True):
            await_message(subscriber)
            assert (subscriber.read(), subscriber.more) == (b"header", True)
            assert subscriber.read_into(memoryview(target := bytearray(room))) == size
            assert target == (part if room == size else bytes(room))
            assert not subscriber.more


def test_a_stream_is_known_to_be_clear_only_once_its_backlog_has_been_read():
    with subscribed() as (publisher, subscriber):
        for _ in range(200):
            publisher.send_multipart([b"header", bytes(1 << 19)])
        published_at = time.monotonic()
        for _ in range(200):
            await_message(subscriber)
            assert subscriber.clear_at < published_at
            subscriber.read()
            subscriber.read_into(memoryview(bytearray(1 << 19)))
            time.sleep(0.001)
        while subscriber.clear_at < published_at:
            assert not subscriber.has_message()


def test_a_publisher_that_goes_away_is_noticed():
    with subscribed() as (publisher, subscriber):
        publisher.close()
        with pytest.raises(ConnectionError):
            await_message(subscriber)


def test_a_socket_of_another_kind_is_refused_by_name(monkeypatch):
    with publishing(zmq.PUSH) as (_, address), pytest.raises((InputError, ConnectionError)):
        Subscriber(address)
    ours, theirs = socket.socketpair()
    with ours, theirs:
        theirs.sendall(b"HTTP/1.1 400 Bad Request\r\n")
        monkeypatch.setattr(socket, "create_connection", lambda *_: ours)
        monkeypatch.setattr(socket.socket, "setsockopt", lambda *_: None)
        with pytest.raises(InputError, match="no ZeroMQ publisher"):
            Subscriber(address)


def rings(n_ports, n_slots):
    """One for each port, as their processes have."""
    first = Ring(Layout(n_ports, 4, n_slots, n_slots))
    others = [Ring(first.layout, first.descriptor) for _ in range(n_ports - 1)]
    os.close(first.descriptor)
    return [first, *others]


def take(ring, place, number):
    if (slot := ring.slot_for(place, number)) >= 0:
        assert not ring.lent[place, slot]
        ring.lent[place, slot] = True
    return slot


def test_ports_that_are_far_apart_skip_the_same_frames_and_put_the_others_in_the_same_slots():
    ports, random, slots, joined = rings(4, 64), Random(0), defaultdict(list), []
    for step in range(3000):
        for place, ring in enumerate(ports):
            if (number := step - 9 * place) >= 0:
                slots[number].append(take(ring, place, number % 500))  # The numbers are set back five times.
        joined += [slot for slot in slots[step - 27][:1] if slot >= 0]
        if step % 8 == 0:  # The lanes take half the rate, in any order.
            for _ in range(min(4, len(joined))):
                ports[0].lent[:, joined.pop(random.randrange(len(joined)))] = False
    assert all(len(set(slots[number])) == 1 for number in range(3000))
    assert 1450 < sum(slots[number][0] >= 0 for number in range(3000)) < 1600


def test_a_full_port_whose_numbers_are_ahead_makes_no_other_skip():
    *sound, ahead = rings(4, 8)
    assert [take(ahead, 3, number) for number in range(20)][8:] == [NO_ROOM] * 12
    assert all(ring.slot_for(place, number) >= 0 for number in range(20) for place, ring in enumerate(sound))


def overloaded(hold_s, capacity_hz, rate_hz=2200, n_slots=3300):
    """Each frame waits for `hold_s`, and then for the lanes. By tick of 10 ms: the limit, the skipped and the lent."""
    admission, lent, ticks, work = Admission(ring := rings(1, n_slots)[0]), deque(), [], 0.0
    for tick in range(4000):
        now, n_new = tick / 100, rate_hz // 100
        n_taken = int(np.clip(ring.most_lent[0] - len(lent), 0, n_new))
        lent.extend([now] * n_taken)
        if n_taken < n_new:
            admission.note_skipped(now)
        n_done, work = 0, work % 1 + capacity_hz(now) / 100
        while n_done + 1 <= work and lent and lent[0] + hold_s <= now:
            n_done += 1
            lent.popleft()
        if n_done:
            admission.note_returned(n_done, now)
        admission.decide(now)
        ticks.append((ring.most_lent[0], n_new - n_taken, len(lent)))
    return np.array(ticks).T


def test_only_a_lasting_overload_shortens_the_queue():
    limits, skipped, lent = overloaded(0, lambda now: 1000 if now < 30 else 4000)
    assert set(limits[: skipped.nonzero()[0][0] + 100]) == set(limits[3100:]) == {3300}
    assert limits[skipped.nonzero()[0][0] + 110 : 3000].max() <= 306
    assert lent[800:3000].max() <= 306  # No frame waits for over 0.3 s,
    assert lent[800:3000].min() > 125  # and the lanes never run dry.


@pytest.mark.parametrize("hold_s", [0, 0.25, 0.35, 0.6, 1.2])
@pytest.mark.parametrize("capacity_hz", [20, 200, 1500])
@pytest.mark.parametrize("lasts_s", [7, 8.3, 15])
def test_an_overload_ends_with_its_cause_however_long_frames_are_held(hold_s, capacity_hz, lasts_s):
    _, skipped, _ = overloaded(hold_s, lambda now: capacity_hz if 2 < now < 2 + lasts_s else 3000)
    assert skipped.any()
    assert skipped.nonzero()[0][-1] / 100 < 2 + lasts_s + 10


class Module:
    """Raw words of 32 rows, with a pedestal for each storage cell, a pixel that is stuck and one that flickers."""

    def __init__(self, seed, background):
        self.random, self.flashes = np.random.default_rng(seed), Flashes()
        self.pedestals = self.random.normal(2500, 150, (2, 32, 1024))
        self.pedestals[seed % 2, 9, 9] = 16000
        self.blanks = self.random.poisson(background, (40, 32, 1024))

    def flash(self, n_spots, cell):
        photons = self.blanks[self.random.integers(len(self.blanks))].copy()
        photons.flat[self.random.integers(photons.size, size=n_spots)] += 30
        words = np.where(photons > 25, 0x4000 + 13_500, self.pedestals[cell] + 480 * photons).astype(
            np.uint16
        )
        words[0, 0], words[20, 0] = 0xC000, self.random.choice([2500, 0x4000 + 13_500])
        return self.flashes.has_one(words, cell << 8)


@pytest.mark.parametrize(("background", "hit_rate"), [(0.1, 0.05), (3, 0.6)])
@pytest.mark.parametrize("late", [0, 1])
def test_the_pixels_of_hits_show_which_module_is_out_of_step(background, hit_rate, late):
    modules, lockstep = [Module(seed, background) for seed in range(3)], Lockstep(3)
    hits = np.random.default_rng(9).random(801) < hit_rate
    for number in range(800):
        shots = number, number + late, number
        flashes = [
            module.flash(3 * hits[shot], number % 2) for module, shot in zip(modules, shots, strict=True)
        ]
        lockstep.note(number, flashes)
        assert lockstep.masked <= ({1} if late else set())
    assert lockstep.masked == ({1} if late else set())


@pytest.mark.parametrize("seed", range(4))
def test_ports_in_step_are_not_masked_by_lone_flashes_or_by_crystals_that_stay_in_the_beam(seed):
    random, lockstep = np.random.default_rng(seed), Lockstep(8)
    jet = np.repeat(random.choice([0, 0.02, 0.6], 30), 100)
    hits = np.convolve(random.random(len(jet)) < jet, np.ones(1 + seed), "same") > 0
    seen = random.random((len(jet), 8)) < hits[:, None] * random.uniform(0, 1, 8) + random.choice(
        [0, 0.01, 0.3], 8
    )
    for number, flashes in enumerate(seen.astype(int).tolist()):
        lockstep.note(number, flashes)
        assert not lockstep.masked


@pytest.mark.parametrize("hit_rate", [0.02, 0.6])
def test_a_sample_of_flashes_will_do_only_while_the_ports_are_known_to_be_in_step(hit_rate):
    lockstep, hits = Lockstep(4), (np.random.default_rng(3).random(20_001) < hit_rate).astype(int).tolist()

    def in_step_after_each(numbers, late):
        for number in numbers:
            is_watched = not lockstep.in_step or number % 2200 < 200
            lockstep.note(
                number, [hits[number + late], hits[number], hits[number], 0] if is_watched else [-1] * 4
            )
            yield lockstep.in_step

    assert list(in_step_after_each(range(3000), late=0))[-1]
    assert not list(in_step_after_each(range(3000, 17_000), late=1))[-1]
    assert lockstep.masked == {0}
    lockstep.begin()
    assert not any(in_step_after_each(range(17_000, 20_000), late=1))


def test_two_ports_that_have_changed_places_write_to_their_new_ones():
    ring, detector, reports = Ring(Layout(2, 256, 8, 8)), Detector(1, 2), []
    pixels = np.zeros((256, 1024), np.uint16)
    reader = PortReader(ring, 0, reports.append, time.monotonic)
    claim = f"import fcntl, sys; fcntl.lockf({ring.descriptor}, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, int(sys.argv[1]))"

    def is_free(place):
        run = subprocess.run(
            [sys.executable, "-c", claim, str(place)], pass_fds=[ring.descriptor], capture_output=True
        )
        return not run.returncode

    for place in 0, 1:
        reader.take(Message(detector.message(place, 1 + place, 0, 0.0, pixels), 0.0))
        assert (is_free(place), is_free(1 - place)) == (False, True)
    os.close(ring.descriptor)


def test_the_stream_may_give_a_bunch_id_as_a_double():
    ring, reports = Ring(Layout(1, 256, 8, 8, has_pulse_ids=True)), bytearray()
    bits = int(np.float64(20_000_000_001).view(np.int64))
    message = Detector(1, 1).message(0, 1, 0, 0.0, np.zeros((256, 1024), np.uint16), detSpec1=bits)
    PortReader(ring, 0, reports.extend, time.monotonic).take(Message(message, 0.0))
    os.close(ring.descriptor)
    assert np.frombuffer(reports, REPORT)["pulse_id"].tolist() == [20_000_000_001]
