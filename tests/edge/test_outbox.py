"""A lane's order of sending, against an edge of a given speed."""

from collections import deque

import pytest

from beamloop.edge.credit import Account, Allowance, Credits
from beamloop.edge.packing import Packed
from beamloop.edge.protocol import Credit, Shortage
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.outbox import Channel, Outbox
from beamloop.edge.sending.periods import Periods
from tests.storage.site import info_for

STEP_S, WINDOW_S, LATENCY_STEPS = 0.01, 5.0, 3


def run(speed, seconds):
    """One block a step is offered, and `speed(t)` can be sent. Returns the delay by time of offer, and the losses."""
    outbox, channel = Outbox(WINDOW_S, 1), Channel(0, credit_bytes=1, troubled=False)
    outbox.channels.append(channel)
    delays_s, lost, allowance, under_way = {}, [], 0.0, deque([[]] * LATENCY_STEPS)
    for step in range(round(seconds / STEP_S)):
        now = step * STEP_S
        outbox.held.add(Block(step, 1, info_for(10 * step, 10), None, 0, now))
        for block in under_way.popleft():
            if outbox.saved(channel, block.ticket, now):
                delays_s[block.offered_at] = now - block.offered_at
        lost += outbox.age_out(now)
        sends, allowance = divmod(allowance + speed(now), 1)
        under_way.append([block for _, block, _ in outbox.assign([channel] * int(sends), now)])
    return delays_s, lost


def test_after_a_short_outage_results_are_fresh_at_once_and_no_block_waits_longer_than_the_outage():
    delays_s, lost = run(lambda t: 0 if t < 1 else 1.5, seconds=8)
    assert not lost and max(delays_s.values()) < 1.1
    openings_s = [
        delay_s
        for at, delay_s in delays_s.items()
        if at > 1 and Periods(1000).place_of(round(1000 * at))[1] < 0
    ]
    assert len(openings_s) > 60 and max(openings_s) < 0.35


def test_an_edge_that_only_just_keeps_up_loses_nothing_after_a_long_outage():
    assert not run(lambda t: 0 if t < 4.5 else 1.05, seconds=30)[1]


def test_an_outage_beyond_the_window_loses_only_what_it_must():
    assert len(run(lambda t: 0 if t < 8 else 1.2, seconds=30)[1]) * STEP_S < 3.3


def test_an_edge_that_is_too_slow_saves_all_that_it_can_and_saves_it_fresh():
    delays_s, _ = run(lambda t: 0.6, seconds=30)
    late = [delay_s for offered_at, delay_s in delays_s.items() if offered_at >= 20]
    assert len(late) * STEP_S > 0.95 * 0.6 * 10
    assert max(late) < 0.1


def test_a_spare_node_that_was_given_too_much_is_used_again_at_once():
    outbox, credits = Outbox(5.0, 1 << 30), Credits()
    home, spare = (Channel(node, credit_bytes=1 << 30, troubled=False) for node in range(2))
    outbox.channels += home, spare
    accounts = {home: Account(), spare: Account(raw=Allowance(size_bytes=10))}
    free_at, answers, saved = {home: 0.0, spare: 0.0}, [], 0
    for step in range(400):
        now = step * STEP_S
        outbox.held.add(Block(step, 1, info_for(step, 1), None, 1, now))
        for _, (channel, block, departure) in [answer for answer in answers if answer[0] <= now]:
            credits.note_answer(accounts[channel], departure, 1, now, raw=True)
            outbox.saved(channel, block.ticket, now)
            saved += channel is spare
        for channel, account in accounts.items():
            outbox.hear(channel, credits.credit_for(account, now), now)
        answers = [answer for answer in answers if answer[0] > now]
        for sent in outbox.assign([home, spare] * 8, now):
            free_at[sent.channel] = max(free_at[sent.channel], now) + 0.04
            answers.append((free_at[sent.channel], sent))
    assert saved > 0.8 * 4 / 0.04


def with_one_channel():
    outbox, channel = Outbox(5.0, 1 << 20), Channel(0, credit_bytes=1 << 30, troubled=False)
    outbox.channels.append(channel)
    outbox.held.add(block := Block(0, 1, info_for(0, 1), None, 0, 0.0))
    return outbox, channel, block


def test_a_record_is_not_sent_again_while_its_node_saves_others_over_a_full_network():
    outbox, channel, block = with_one_channel()
    outbox.held.add_record(block, Packed(None, [memoryview(b"record")]), 0.0)
    assert outbox.assign([channel], 0.0)
    for now in range(1, 20):
        outbox.hear(channel, Credit(shortage=Shortage.NETWORK), now)
        outbox.saved(channel, now, now)
        outbox.find_overdue(now)
    assert not channel.overdue
    outbox.channels.append(Channel(1, troubled=False))
    outbox.find_overdue(25.0)
    assert outbox.resent_blocks == 1


def test_a_block_that_is_handed_back_again_after_it_was_dropped_is_no_news():
    outbox, channel, block = with_one_channel()
    assert outbox.assign([channel], 0.0)
    outbox.channels.append(other := Channel(1, unanswered={0: 0.0}))
    too_large = Packed(None, [memoryview(bytes(2 << 20))])
    assert outbox.returned(channel, 0, too_large, 1.0) is block
    assert not outbox.age_out(1.0)
    assert outbox.returned(other, 0, too_large, 1.1) is None


@pytest.mark.parametrize(("waited_s", "reduces", "sends"), [(0.5, False, True), (3, True, False)])
def test_a_record_holds_the_reducer_back_only_while_it_may_be_sent(waited_s, reduces, sends):
    outbox, channel, block = with_one_channel()
    outbox.held.add_record(block, Packed(None, [memoryview(b"record")]), 0.0)
    outbox.held.add(Block(1, 1, info_for(1, 1), None, 0, waited_s))
    outbox.reducing = channel.same_machine = True
    outbox.hear(channel, Credit(shortage=Shortage.PROCESSORS, crowded=True), waited_s)
    assert bool(outbox.take_to_reduce(waited_s)) == reduces
    assert bool(outbox.assign([channel], waited_s)) == sends


@pytest.mark.parametrize(
    ("short_node", "troubled", "share_in_use", "now", "reduces"),
    [
        (0, False, 0.75, 0.4, False),
        (0, False, 0.75, 0.1, True),  # The record is not late yet.
        (0, False, 0.5, 0.4, True),
        (1, False, 1.0, 0.4, True),
        (0, True, 1.0, 0.4, True),
    ],
)
def test_only_the_node_that_takes_the_records_holds_the_reducer_back_and_only_half_of_it(
    short_node, troubled, share_in_use, now, reduces
):
    outbox, home, block = with_one_channel()
    outbox.channels.append(Channel(1, troubled=False))
    outbox.held.add_record(block, Packed(None, [memoryview(b"record")]), 0.0)
    outbox.held.add(Block(1, 1, info_for(1, 1), None, 0, 0.1))
    outbox.reducing, home.troubled = True, troubled
    for channel in outbox.channels:
        channel.same_machine = True
        shortage = Shortage.PROCESSORS if channel.node == short_node else Shortage.NETWORK
        outbox.hear(channel, Credit(shortage=shortage), now)
    assert bool(outbox.take_to_reduce(now, share_in_use)) == reduces


def test_a_node_whose_disk_has_just_been_the_limit_does_not_hold_the_reducer_back():
    outbox, home, block = with_one_channel()
    outbox.held.add_record(block, Packed(None, [memoryview(b"record")]), 0.0)
    outbox.held.add(Block(1, 1, info_for(1, 1), None, 0, 0.1))
    outbox.reducing, home.same_machine = True, True
    outbox.hear(home, Credit(shortage=Shortage.DISK), 0.3)
    outbox.hear(home, Credit(shortage=Shortage.PROCESSORS), 0.4)
    assert outbox.take_to_reduce(0.4, 1.0)
