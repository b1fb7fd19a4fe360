"""The joiner's invariant: no frame holds two shots, and no shot is saved twice.

Each seed gives a detector, a history of it, losses, and an order of arrival in which any port may be any number of
acquisitions behind. Frames are joined at random moments. Acquisitions are short and alike, and their timestamps are
equal, so that parts of different shots often have the very same header. A failure names its seed.
"""

from collections import deque
from random import Random

import pytest

from beamloop.adapters.sls.header import Part, UserFields
from beamloop.adapters.sls.joiner import Joiner

# Under the last, modules restart, and numbers are set back with or without an id. A stream then keeps the first and the
# last frame of each acquisition. Under the others, it may lose anything.
HABITS = "numbers run on", "each is set back with an id", "some are set back with an id", "anything"


class History:
    """`streams` has each port's messages: a header and its shot, or None for an end."""

    def __init__(self, seed, habit):
        self.random, self.habit = Random(seed), habit
        self.n_ports, self.ticks = self.random.choice([1, 2, 2, 3, 4]), self.random.choice([0, 10_000])
        self.uses_files, self.loss = self.random.random() < 0.5, self.random.choice([0, 0, 0.2, 0.6])
        self.numbers, self.file_indices = [self.random.choice([1, 1, 9])] * self.n_ports, [0] * self.n_ports
        self.streams, self.n_shots = [deque() for _ in range(self.n_ports)], 0
        for acquisition in range(self.random.randint(2, 9)):
            self.set_up()
            self.acquire(str(acquisition), self.random.choice([1, 2, 4, 4, 4]))

    def some_ports(self, chance):
        if self.random.random() >= chance:
            return []
        return self.random.sample(range(self.n_ports), self.random.randint(1, self.n_ports))

    def set_up(self):
        if self.habit == "each is set back with an id":
            self.numbers = [1] * self.n_ports
        elif self.random.random() < 0.2:  # The modules are brought level, as the client does after a stop.
            self.numbers = [max(self.numbers) + self.random.choice([0, 1])] * self.n_ports
        elif self.habit != "numbers run on" and self.random.random() < 0.3:
            self.numbers = [self.random.choice([1, 1, 1, 5])] * self.n_ports
        elif self.habit == "anything" and self.n_shots:
            for port in self.some_ports(0.4):  # These modules restart.
                self.numbers[port] = 1
        for port in self.some_ports(0.2 * (self.habit == "numbers run on")):  # These receivers restart.
            self.file_indices[port] = 0

    def acquire(self, name, count):
        has_id = self.habit != "anything" or self.random.random() < 0.3
        fields = UserFields(name if has_id and not self.uses_files and self.habit != "numbers run on" else "")
        for port, stream in enumerate(self.streams):
            caught = [index for index in range(count) if self.random.random() >= self.loss]
            if self.habit == "anything":
                caught = sorted({0, *caught, count - 1})
            elif self.random.random() < self.loss / 2:
                caught = []
            # A receiver counts frameIndex from the first frame that it caught, which the stream may then lose.
            first_index = caught[0] if caught and self.random.random() < 0.3 else 0
            for index in caught:
                header = self.numbers[port] + index, index - first_index, 1, self.ticks * (index + 1), 0
                part = Part(
                    1, 3, 16, (1, self.n_ports), (1, 4), port, 0, *header, self.file_indices[port], fields
                )
                stream.append((part, self.n_shots + index))
            stream.extend(
                [None] * self.random.choice([1, 1, 2] if self.random.random() >= self.loss else [0])
            )
            self.numbers[port] += count
            self.file_indices[port] += has_id and self.uses_files
        self.n_shots += count


class Caller:
    """It gives the joiner the parts of the lowest position, as the gateway does."""

    def __init__(self, n_ports):
        self.joiner, self.waiting, self.shots, self.saved = Joiner(n_ports), {}, {}, []

    def receive(self, port, message):
        if message is None:
            self.joiner.end(port)
            return
        part, self.shots[id(message[0])] = message
        if (located := self.joiner.locate(port, part)).position > self.joiner.front:
            self.waiting.setdefault(located.position, {}).setdefault(port, located)

    def join_next(self):
        joined = self.joiner.join(list(self.waiting.pop(min(self.waiting)).values()))
        if joined.accepted and not joined.in_doubt:
            self.saved.append([self.shots[id(located.part)] for located in joined.parts])

    def join_all(self):
        while self.waiting:
            self.join_next()


def play(history):
    random, caller = history.random, Caller(history.n_ports)
    streams = [deque(stream) for stream in history.streams]
    burst, impatience = random.choice([1, 3, 12, 50]), random.choice([0, 0.1, 0.5, 0.9])
    while ports := [port for port, stream in enumerate(streams) if stream]:
        port = random.choice(ports)
        for _ in range(min(random.randint(1, burst), len(streams[port]))):
            caller.receive(port, streams[port].popleft())
            while caller.waiting and random.random() < impatience:
                caller.join_next()
    caller.join_all()
    return caller


def check(seed, habit):
    saved = play(History(seed, habit)).saved
    assert all(len(set(shots)) == 1 for shots in saved), f"seed {seed} mixes shots"
    order = [shots[0] for shots in saved]
    assert order == sorted(set(order)), f"seed {seed} saves a shot twice or out of order"
    return len(saved)


@pytest.mark.parametrize("habit", HABITS)
def test_no_frame_holds_two_shots_and_no_shot_is_saved_twice(habit):
    assert sum(check(seed, habit) for seed in range(1500)) > 5000


def test_a_late_port_is_not_joined_with_a_later_acquisition_that_was_set_to_the_same_number():
    firsts, caller = [1, 6, 1, 6], Caller(2)

    def send(port, acquisition, index):
        part = Part(1, 3, 16, (1, 2), (1, 4), port, 0, firsts[acquisition] + index, index, 1, 0, 0)
        caller.receive(port, (part, 2 * acquisition + index))

    for shot in range(7):
        send(0, *divmod(shot, 2))
    caller.join_all()
    send(0, 3, 1)
    for shot in range(4):
        send(1, *divmod(shot, 2))
    caller.join_all()
    assert caller.saved == [[shot] for shot in range(8)]
