"""What parity mends, and that it never makes anything worse."""

from itertools import pairwise
from random import Random

import pytest

from beamloop.net.compiled import all_loops
from beamloop.storage.segments.parity import PAGE_BYTES, Parity, covers, mend, parity_bytes

SIZES = [1, 300, PAGE_BYTES, 100_000, 1 << 20, 3_333_333]


def written(size_bytes):
    random = Random(size_bytes)
    data = random.randbytes(size_bytes)
    cuts = sorted([0, size_bytes, *random.choices(range(size_bytes), k=20)])
    parity = Parity()
    for first, end in pairwise(cuts):
        parity.add([data[first:end]])
    return data, parity.pack()


def flipped(data, bits):
    data = bytearray(data)
    for bit in bits:
        data[bit // 8] ^= 1 << bit % 8
    return bytes(data)


@pytest.mark.parametrize("size_bytes", SIZES)
def test_flipped_bits_are_mended_even_when_the_parity_has_some_too(size_bytes):
    data, parity = written(size_bytes)
    assert len(parity) == parity_bytes(size_bytes) and covers(parity, size_bytes)
    for seed in range(10):
        random = Random(seed)
        harmed = flipped(data, random.sample(range(8 * size_bytes), min(3 + size_bytes // 20_000, 100)))
        harmed_parity = flipped(parity, random.sample(range(8 * len(parity)), 3))
        assert not covers(harmed_parity, size_bytes)
        assert mend(harmed, harmed_parity) == data


def test_a_flip_in_any_byte_of_the_parity_s_header_or_checksums_does_not_stop_the_mending():
    data, parity = written(10_000)
    for place in range(32 + 3 * 8):
        assert mend(flipped(data, [50_000]), flipped(parity, [8 * place + place % 8])) == data


@pytest.mark.parametrize("compiled", [False, True])
def test_the_stored_bytes_are_those_of_release_0_4_however_they_are_made(monkeypatch, compiled):
    monkeypatch.setattr("beamloop.net.compiled.loops", all_loops if compiled else None)
    data, parity = written(9_999_999)
    (later := Parity()).add_later([data[:77], data[77:]])
    assert later.pack() == parity and parity[-8:].hex() == "ce9791afdc47e17d"


def test_flips_that_cancel_in_the_parity_are_mended():
    data, parity = written(100_000)
    assert mend(flipped(data, [77, 77 + 8 * PAGE_BYTES]), parity) == data


def test_a_64th_of_the_file_in_one_piece_is_mended_and_a_flipped_bit_beside_it():
    data, parity = written(4 << 20)
    for place in (0, 12_345, len(data) - (64 << 10)):
        length = (64 << 10) - place % PAGE_BYTES
        harmed = data[:place] + Random(place).randbytes(length) + data[place + length :]
        assert mend(flipped(harmed, [8 << 20]), parity) == data
    assert mend(data[:-5000], parity) == data


def test_what_was_appended_after_the_parity_is_kept():
    data, parity = written(100_000)
    assert mend(flipped(data, [799_999]) + b"later", parity) == data + b"later"


def test_what_cannot_be_mended_is_left_as_it_is():
    data, parity = written(100_000)
    harmed = bytes(3 * PAGE_BYTES) + data[3 * PAGE_BYTES :]
    assert mend(harmed, parity) == harmed
    for other in (b"", parity[:-1], written(99_999)[1]):
        assert mend(data, other) == data


def test_the_parity_of_a_full_segment_takes_under_two_percent():
    assert parity_bytes(64 << 20) < 0.02 * (64 << 20)


@pytest.mark.parametrize("sector", range(8))
def test_the_longest_run_of_bad_sectors_is_mended_wherever_in_a_page_it_begins(sector):
    data, parity = written(1 << 20)
    first, length = 5 * PAGE_BYTES + 512 * sector, len(data) // 64
    assert mend(data[:first] + bytes(length) + data[first + length :], parity) == data
