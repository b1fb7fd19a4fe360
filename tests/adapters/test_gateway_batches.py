"""What a gateway's count says between the batches of a stream that delivers its images a second at a time."""

from beamloop.adapters.gateway.count import Count
from beamloop.adapters.gateway.lateness import Lateness
from beamloop.adapters.gateway.protocol import Sighting


def deliver(count, first, last, now):
    sighting = Sighting(
        "a/1", images=last + 1 - first, numbers=(first, last), times_s=(first / 100, last / 100)
    )
    count.note(sighting, now, now, in_turn=True)
    assert count.catch_up(now)


def counted_late():
    count = Count(0, Lateness(counter_lag_s=0.25, declared_s=0.01))
    deliver(count, 0, 0, now=0.0)
    deliver(count, 1, 100, now=1.0)
    return count


def test_the_silence_between_two_batches_is_not_taken_for_having_caught_up():
    count = counted_late()
    for now in 1.1, 1.5, 1.99:  # Image 101 was taken at 1.01 s, and is still on its way.
        assert now - 0.25 - count.behind_s(now, quiet=now > 1.3) <= 1.01


def test_prompt_images_or_a_longer_silence_end_the_lateness():
    assert counted_late().behind_s(3.0, quiet=True) == 0
    count = counted_late()
    for number in range(101, 121):
        deliver(count, number, number, now=number / 100)
    assert count.behind_s(1.2, quiet=False) == 0
