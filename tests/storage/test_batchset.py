import gc

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from beamloop.model.records import BatchId
from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import ENTRY, among, ids_of

ids = st.lists(st.builds(BatchId, st.sampled_from([1, 2**63 - 1]), st.integers(0, 20)), max_size=40)


@given(ids, ids)
def test_it_behaves_like_a_set(left, right):
    one, other = BatchSet.of(left), BatchSet.of(right)
    assert one | other == BatchSet.of({*left, *right})
    assert one & other == BatchSet.of({*left} & {*right})
    assert one - other == BatchSet.of({*left} - {*right})
    assert (one <= other) == ({*left} <= {*right})
    assert one.overlaps(other) == bool({*left} & {*right})
    assert (set(one), len(one)) == ({*left}, len({*left}))
    assert [batch in one for batch in right] == [batch in left for batch in right]
    assert sorted(batch for part in one.split(3) for batch in part) == sorted(one)
    for batch in right:
        one.discard(batch)
    assert one == BatchSet.of({*left} - {*right})


@given(ids, ids)
def test_index_entries_convert_to_and_from_sets(stored, wanted):
    entries = np.zeros(len(stored), ENTRY)
    entries["stream"], entries["sequence"] = [one[0] for one in stored], [one[1] for one in stored]
    assert ids_of(entries) == BatchSet.of(stored)
    assert among(entries, BatchSet.of(wanted)).tolist() == [batch in wanted for batch in stored]


def test_a_whole_shift_of_one_stream_takes_a_few_bytes():
    batches = BatchSet()
    batches.add_range(2**62, 0, 3_000_000)
    for codec in (msgspec.msgpack, msgspec.json):
        assert len(data := codec.encode(batches)) < 50
        assert codec.decode(data, type=BatchSet) == batches


@pytest.mark.parametrize("bounds", ["[]", "[1]", "[2, 1]", "[0, 1, 1, 2]"])
def test_malformed_ranges_are_not_decoded(bounds):
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(f'{{"bounds": {{"1": {bounds}}}}}', type=BatchSet)


@given(ids, ids, ids)
def test_sets_that_begin_alike_and_frozen_sets_behave_like_sets(common, left, right):
    left, right = ({*common, *(BatchId(one[0], one[1] + 15) for one in own)} for own in (left, right))
    for one, other in [
        (BatchSet.of(left), BatchSet.of(right)),
        (BatchSet.of(left).frozen(), BatchSet.of(right)),
    ]:
        assert one & other == other & one == BatchSet.of(left & right)
        assert (one - other, other - one) == (BatchSet.of(left - right), BatchSet.of(right - left))
        assert one | other == other | one == BatchSet.of(left | right)


@given(ids, ids, ids)
def test_a_frozen_set_can_still_be_changed(first, added, removed):
    batches = BatchSet.of(first).frozen()
    for batch in added:
        batches.add(batch)
    for batch in removed:
        batches.discard(batch)
    assert set(batches) == {*first, *added} - {*removed}


def test_the_garbage_collector_does_not_walk_a_frozen_set():
    batches = BatchSet.of([BatchId(1, 2), BatchId(3, 4)]).frozen()
    gc.collect()
    gc.collect()  # A dictionary is let go only once its tuples have been.
    assert not any(map(gc.is_tracked, [batches, batches.bounds, *batches.bounds.values()]))
