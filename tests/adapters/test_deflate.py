"""The exported chunks, as zlib inflates them."""

import zlib

import h5py
import numpy as np
import pytest
import zstandard

from beamloop.adapters.export import deflate, huffman
from beamloop.science import pixels
from beamloop.science.coding.symbols import HEADER


def blob_of(counts):
    """With symbols of eight bits."""
    counts = counts.ravel()
    masked = counts == pixels.MASKED
    escaped = ~masked & ((counts < 0) | (counts > 253))
    symbols = np.where(masked, 254, np.where(escaped, 255, counts)).astype(np.uint8)
    body = np.pad(symbols, (0, -len(counts) % 32)).tobytes() + counts[escaped].astype("<i4").tobytes()
    return HEADER.pack(1, 8, len(counts), escaped.sum()) + zstandard.compress(body)


def frames(shape):
    rng = np.random.default_rng(shape)
    halving = rng.geometric(0.4, shape)
    rare = np.full(shape, 7)
    rare.flat[1::2] = rng.integers(0, 254, rare.size // 2)
    for counts in (*(rng.poisson(mean, shape) for mean in (0.01, 0.5, 40)), halving, rare, np.full(shape, 3)):
        counts.flat[rng.integers(0, counts.size, 9)] = [
            -1,
            -300,
            255,
            256,
            70_000,
            2**30,
            *[pixels.MASKED] * 3,
        ]
        yield counts.astype("<i4")


def chunks_of(counts):
    frame = pixels.unpack(blob_of(counts), counts.shape)
    return deflate.deflated(frame, np.zeros(len(frame.masked), np.int32), np.zeros(len(frame.masked), bool))


def shuffled(array):
    return array.view(np.uint8).reshape(-1, array.itemsize).T.tobytes()


@pytest.mark.parametrize("large_from", [0, 1 << 30])
@pytest.mark.parametrize("shape", [(4, 5), (127, 33), (127, 34), (129, 33), (512, 1024)])
def test_every_chunk_inflates_to_the_shuffled_frame(monkeypatch, shape, large_from):
    monkeypatch.setattr(deflate, "_LARGE_PIXELS", large_from)
    given = list(frames(shape))
    for counts in given:
        (chunk, mask, no_count), masked = chunks_of(counts), counts == pixels.MASKED
        assert zlib.decompress(chunk) == shuffled(np.where(masked, 0, counts).astype("<i4"))
        assert zlib.decompress(mask) == zlib.decompress(no_count) == shuffled(masked.astype("<u2"))


@pytest.mark.parametrize("shape", [(4, 5), (512, 1024)])
def test_masked_pixels_get_the_values_that_they_are_given(shape):
    for counts in frames(shape):
        masked = (counts == pixels.MASKED) | (np.random.default_rng(0).random(shape) < 0.4)
        frame = pixels.unpack(blob_of(np.where(masked, pixels.MASKED, counts)), shape)
        chunks = deflate.deflated(frame, counts[masked], counts[masked] != pixels.MASKED)
        expected = counts, masked.astype("<u2"), (counts == pixels.MASKED).astype("<u2")
        assert list(map(zlib.decompress, chunks)) == list(map(shuffled, expected))


def test_runs_of_every_length_and_value_are_inflated_as_they_were():
    rng = np.random.default_rng(0)
    lengths = rng.permutation(np.repeat(np.arange(1, 800), 3))
    runs = np.repeat(rng.choice([0, 0, 1, 2, 255], len(lengths)), lengths)
    for data in map(np.uint8, (runs, rng.integers(0, 256, 9999), np.arange(9999) % 5 // 4 * 77, [0], [9])):
        places = np.flatnonzero(data)
        blocks = b"".join(huffman.sparse_block(len(data), places, data[places]))
        assert zlib.decompressobj(-15).decompress(blocks) == data.tobytes()


def test_the_steepest_weights_give_a_complete_code_that_is_short_enough():
    weights = np.zeros(257, np.int64)
    weights[:40] = 1.62 ** np.arange(40)
    lengths = np.array(huffman._code_lengths(weights.tolist()))
    assert lengths.max() <= 14 and (0.5**lengths).sum() == 1


def test_hdf5_reads_the_chunks_of_large_frames(tmp_path):
    given = list(frames(shape := (512, 1024)))
    with h5py.File(tmp_path / "a.h5", "w") as file:
        stack = file.create_dataset(
            "data", (6, *shape), "<i4", chunks=(1, *shape), shuffle=True, compression=1
        )
        for event, (chunk, *_) in enumerate(map(chunks_of, given)):
            stack.id.write_direct_chunk((event, 0, 0), chunk)
    with h5py.File(tmp_path / "a.h5") as file:
        assert (file["data"][()] == np.where(np.equal(given, pixels.MASKED), 0, given)).all()
