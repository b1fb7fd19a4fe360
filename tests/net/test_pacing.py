"""Pixels keep the queue of a full network short, on a model of one queue that several senders share."""

import math
import socket

import pytest

from beamloop.net.transport import pacing
from beamloop.net.transport.sockets import Delivery, delivery_of

COPIES = pacing.USUAL
PULLS = pacing.GIVING_WAY
STEP_S, FULL_QUEUE_S = pacing.SAMPLE_EVERY_S, 0.08


def share_a_queue(kinds, bytes_per_s, rows_share=lambda _: 0.1, foreign_s=lambda _: 0.0, seconds=10):
    """For each step: the queue, and each sender's share of the path. Unpaced TCP sends a fifth more than passes."""
    paces, delivered, steps = [pacing.Pace() for _ in kinds], [0.0] * len(kinds), []
    queue_s = seen_s = 0.0
    for now in (step * STEP_S for step in range(round(seconds / STEP_S))):
        sent = [min(pace.bytes_per_s / bytes_per_s, 1.2) for pace in paces]
        load = sum(sent) + rows_share(now)
        shares = [it / (load if queue_s or load > 1 else 1) for it in sent]
        queue_s = min(max(queue_s + (load - 1) * STEP_S, 0), FULL_QUEUE_S)
        seen_s += 0.3 * (queue_s + foreign_s(now) - seen_s)  # TCP smooths its round trip.
        for number, pace in enumerate(paces):
            delivered[number] += shares[number] * bytes_per_s * STEP_S
            pace.note(Delivery(round(delivered[number]), seen_s, 1448, True, False), now, kinds[number])
        steps.append((queue_s, shares))
    return steps


def mean_shares(steps):
    return [sum(shares) / len(steps) for shares in zip(*(shares for _, shares in steps), strict=True)]


@pytest.mark.parametrize("bytes_per_s", [5e5, 2e7, 3e9])
@pytest.mark.parametrize("rows_share", [0.02, 0.4])
def test_copies_take_all_that_rows_leave_and_keep_the_queue_short(bytes_per_s, rows_share):
    settled = share_a_queue([COPIES], bytes_per_s, lambda now: rows_share * (now > 1))[150:]
    assert max(queue_s for queue_s, _ in settled) < FULL_QUEUE_S / 2
    assert mean_shares(settled)[0] > 0.97 * (1 - rows_share)


def test_pulls_give_way_to_copies_and_are_not_stopped():
    copies, pulls = mean_shares(share_a_queue([COPIES, PULLS], 1e8)[250:])
    assert copies > 0.85 and pulls > 0.01


def test_a_delay_that_is_no_queue_costs_at_most_half_and_only_for_some_seconds():
    steps = share_a_queue([COPIES], 1e8, lambda _: 0.0, lambda _: 0.05)
    assert mean_shares(steps[50:200])[0] > 0.45 and mean_shares(steps[300:])[0] > 0.9


def test_a_path_whose_delays_come_and_go_is_not_paced_and_one_that_has_widened_is_freed():
    pace, limits = pacing.Pace(), []
    for step, queue_s in enumerate(([0.04] * 14 + [0.0]) * 4 + [0.05] * 30 + [0.0] * 120):
        pace.note(Delivery(step * 10**6, queue_s, 1448, True, False), step * STEP_S)
        limits.append(pace.bytes_per_s)
    assert min(limits[:60]) == limits[-1] == math.inf and limits[89] < 10**6 / STEP_S


def test_copies_are_behind_only_while_they_send_without_a_break():
    pace, behind = pacing.Pace(), []
    for step in range(120):
        pace.note(Delivery(step * 10**6, 0.03, 1448, True, False), step * STEP_S)
        behind.append(pace.is_behind(step * STEP_S))
        if step > 50 and step % 6 == 0:
            pace.rest()
    assert all(behind[30:50]) and not any(behind[90:])


def test_the_kernel_s_counts_are_read_from_the_right_places():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as near,
    ):
        far = listener.accept()[0]
        with far:
            near.sendall(bytes(5000))
            far.recv(5000, socket.MSG_WAITALL)
            far.sendall(b"x")
            near.recv(1)
            delivery = delivery_of(near)
    assert (
        delivery.delivered_bytes in (5000, 5001) and 0 <= delivery.queue_s < 60
    )  # The opening may count as one.
    assert not (delivery.is_backlogged or delivery.waits_for_peer)
