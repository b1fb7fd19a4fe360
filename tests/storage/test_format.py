"""Whatever happens to a segment's bytes, a reader gives batches as they were written or not at all."""

from pathlib import Path

import pytest
import xxhash
from hypothesis import given, settings
from hypothesis import strategies as st

from beamloop.errors import Corrupt, InputError
from beamloop.model.records import BatchId
from beamloop.net.disk import FolderDisk
from beamloop.science.pixels import decompress
from beamloop.storage.batch import HEADER_BYTES, MAGIC, Batch, OtherVersion, parse_all, select_rows
from beamloop.storage.offline import read_folder
from beamloop.storage.segment import intact_batches, read_index, segment_name
from tests.storage.site import pixels_of, records_for

BATCHES = [Batch.of(BatchId(7, n), [records_for(4 * n, 1), records_for(4 * n + 1, 3)]) for n in range(3)]
ENCODED = [b"".join(batch.parts()) for batch in BATCHES]
SEGMENT = b"".join(ENCODED)
OWNER = [n for n, data in enumerate(ENCODED) for _ in data]


def surviving(data):
    found = [b"".join(batch.parts()) for _, batch in intact_batches(bytes(data))]
    return [ENCODED.index(one) for one in found]


def test_pieces_are_joined_and_come_back_as_one():
    records, expected = Batch.parse(ENCODED[0]).records(), records_for(0, 4)
    assert records.rows.tobytes() == expected.rows.tobytes()
    assert records.details.tobytes() == expected.details.tobytes()
    assert (records.kind, records.run, records.bulk) == (expected.kind, expected.run, expected.bulk)


def test_a_flip_in_any_byte_costs_exactly_the_batch_that_it_is_in():
    for place, owner in enumerate(OWNER):
        data = bytearray(SEGMENT)
        data[place] ^= 1 << place % 8
        assert surviving(data) == [n for n in range(3) if n != owner]


def test_a_tail_torn_at_any_byte_costs_only_what_follows():
    for place, owner in enumerate(OWNER):
        assert surviving(SEGMENT[:place]) == list(range(owner))
        assert surviving(SEGMENT[:place] + b"\xff" * (len(SEGMENT) - place)) == list(range(owner))


@settings(max_examples=300, deadline=None)
@given(st.lists(st.binary(max_size=100) | st.just(MAGIC) | st.slices(len(SEGMENT)).map(SEGMENT.__getitem__)))
def test_shuffled_and_random_bytes_never_give_a_wrong_batch(pieces):
    data = b"".join(pieces)
    assert set(surviving(data)) >= {n for n in range(3) if ENCODED[n] in data}
    try:
        assert all(batch.header in [one.header for one in BATCHES] for batch in parse_all(data))
    except Corrupt:
        assert data not in (b"", SEGMENT)


@settings(max_examples=300, deadline=None)
@given(st.integers(7, HEADER_BYTES - 9), st.binary(min_size=1, max_size=8))
def test_wrong_fields_under_a_right_checksum_raise_nothing_unexpected(place, patch):
    fields = (ENCODED[0][:place] + patch + ENCODED[0][place + len(patch) :])[: HEADER_BYTES - 8]
    try:
        records = Batch.parse(fields + xxhash.xxh3_64_digest(fields) + ENCODED[0][HEADER_BYTES:]).records()
    except Corrupt:
        return
    assert records.rows.tobytes() + records.details.tobytes() == BATCHES[0].table


def test_another_version_is_not_taken_for_damage():
    fields = MAGIC + b"\x03" + ENCODED[0][5 : HEADER_BYTES - 8]
    with pytest.raises(OtherVersion, match="version 3"):
        surviving(fields + xxhash.xxh3_64_digest(fields))


def test_chosen_rows_come_with_their_own_peaks_and_pixels():
    chosen = select_rows(records_for(0, 10), [9, 1, 3])
    assert chosen.rows["frame"].tolist() == [9, 1, 3]
    assert chosen.details["intensity"].tolist() == [9, 9, 3, 3]
    assert chosen.bulk == pixels_of(9) + pixels_of(3)


def test_a_folder_gives_each_batch_once_and_says_which_lack_pixels(tmp_path):
    (tmp_path / segment_name(0, 1)).write_bytes(b"".join(BATCHES[0].without_pixels().parts()) + ENCODED[1])
    (tmp_path / segment_name(1, 2)).write_bytes(ENCODED[1] + ENCODED[2][:-1])
    assert [(one.id.sequence, one.whole) for one in read_folder(tmp_path)] == [(0, False), (1, True)]
    with pytest.raises(InputError, match="not a folder"):
        list(read_folder(tmp_path / "absent"))


def test_a_folder_written_by_the_first_release_still_opens():
    """Never write this folder again. If this fails, raise the format's version and keep reading the old one."""
    folder = Path(__file__).with_name("format1")
    frames, outcomes, trimmed = read_folder(folder)
    rows, peaks = frames.records.rows, frames.records.details
    assert (frames.records.run, trimmed.whole) == (7, False)
    assert rows[["frame", "time_s", "lane", "n_peaks"]].tolist() == [(10, 1.0, 3, 0), (11, 1.1, 3, 16)]
    assert (round(peaks["fs"].min()), round(peaks["ss"].max())) == (8, 50)
    photons = decompress(select_rows(frames.records, [1]).bulk, (64, 64))
    assert photons[8, 7:10].tolist() == [20, 60, 20]
    assert outcomes.records.rows[["frame", "status", "resolution_a"]].tolist() == [(11, 1, 2.5)]
    assert outcomes.records.details["basis"][0].diagonal().tolist() == [79, 79, 38]
    index = read_index(FolderDisk(folder), segment_name(0, 1))
    assert index[["stream", "whole"]].tolist() == [(1025, True), (1026, True), (2049, False)]
