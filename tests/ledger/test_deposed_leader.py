"""A ledger that has lost the lease goes on working out results until it notices. None of them may ever be shown."""

import asyncio
from functools import partial, reduce

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from beamloop.control.store import Update
from beamloop.ledger.publishing.published import decode_result, decode_windows, result_key, windows_key
from beamloop.ledger.publishing.published_high_water import (
    PublishedHighWater,
    Standing,
    coverage,
    furthest,
    merged,
)
from beamloop.model.results import Window
from tests.ledger.hutch import Hutch


@pytest.fixture(scope="module")
def history():
    """The results of one epoch as they were published: open, closed and final."""
    hutch, shown = Hutch(), {}

    async def story():
        for step in range(500):
            shown[hutch.seen.results[0].version] = hutch.seen.results[0]
            if step == 30:
                hutch.change()
            await asyncio.sleep(0.01)

    hutch.run(story)
    results = [*shown.values()]
    assert (results[0].state, results[-1].state) == ("open", "final")
    return results


def hear(high_water, result, whole):
    high_water.hear(Update({result_key(0): msgspec.msgpack.encode(result)}, whole=whole))


@pytest.mark.parametrize("whole", [False, True])
def test_what_a_successor_has_published_outranks_less_under_a_higher_version(history, whole):
    final = history[-1]
    for unpublished in (history[0], replace(final, state="closed")):
        high_water = PublishedHighWater()
        high_water.raise_result(replace(unpublished, version=final.version + 3))
        hear(high_water, final, whole)
        assert high_water.result(0) == final and high_water.version == final.version + 3


def test_a_store_that_has_stepped_back_takes_nothing_back(history):
    for count, newest in enumerate(history):
        hear(high_water := PublishedHighWater(), newest, whole=False)
        for older in history[:count]:
            hear(high_water, older, whole=True)
            assert high_water.result(0) == newest and result_key(0) in high_water.unwritten


def in_two_orders(draw, values):
    """The second has repetitions."""
    return values, draw(st.permutations(values + draw(st.lists(st.sampled_from(values), max_size=3))))


@given(st.data())
def test_the_join_of_published_results_is_the_last_in_any_order(history, data):
    results = data.draw(st.lists(st.sampled_from(history), min_size=1, max_size=5))
    last = msgspec.msgpack.encode(max(results, key=lambda it: it.version))
    for values in in_two_orders(data.draw, [*map(msgspec.msgpack.encode, results)]):
        assert reduce(partial(merged, result_key(0)), values) == furthest(values) == last


@given(st.data())
def test_the_join_of_rival_results_has_the_highest_counts_in_any_order(history, data):
    def rival():
        fewer_frames, fewer_covered, fewer_hits, disputed, version = (
            data.draw(st.integers(0, 3)) for _ in range(5)
        )
        edge, remote = history[-1].edge, history[-1].remote
        included, captured, hits = (
            edge.coverage.included - fewer_frames,
            edge.coverage.captured,
            90 - fewer_hits,
        )
        edge = replace(edge, coverage=coverage(included, captured, closed=True), hits=hits, disputed=disputed)
        covered = coverage(100 - fewer_covered, captured, closed=True)
        remote = replace(remote, coverage=covered, hits_refined=50 + fewer_hits, indexed=20 + version)
        return replace(history[-1], state="closed", version=version, edge=edge, remote=remote)

    rivals = [rival() for _ in range(data.draw(st.integers(2, 4)))]
    highest = tuple(map(max, *map(Standing.of, rivals)))
    orders, join = (
        in_two_orders(data.draw, [*map(msgspec.msgpack.encode, rivals)]),
        partial(merged, result_key(0)),
    )
    assert furthest(orders[0]) == furthest(orders[1])
    assert join(*orders[0][:2]) == join(*orders[0][1::-1])
    for values in orders:
        assert Standing.of(decode_result(joined := reduce(join, values))) == highest
        assert all(Standing.of(decode_result(join(joined, value))) == highest for value in values)


@given(st.data())
def test_the_join_of_windows_is_the_same_in_any_order(data):
    def window(second):
        included, covered, hits, refined, indexed, dark, version, disputed = (
            data.draw(st.integers(5, 8)) for _ in range(8)
        )
        edge, remote = (coverage(count, 10, closed=True) for count in (included, covered))
        return Window(second, 0, 10, edge, remote, hits, refined, indexed, dark, version, disputed, dark)

    pages = [[*map(window, range(data.draw(st.integers(1, 2))))] for _ in range(3)]
    orders = in_two_orders(data.draw, [*map(msgspec.msgpack.encode, pages)])
    first, second = (decode_windows(reduce(partial(merged, windows_key(0, 0)), it)) for it in orders)
    assert first == second
