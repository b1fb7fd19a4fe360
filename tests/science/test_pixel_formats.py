"""Stored pixels: exact counts, their size, the frozen formats, damage, and other processors.

These tests call the compressor without the rest of the reducer, whose kernels take long to compile.
"""

import ctypes
import itertools
import mmap
import os
import struct
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xxhash
import zstandard
from llvmlite import binding
from scipy.stats import poisson

from beamloop.errors import Corrupt
from beamloop.model.records import ROW, RowFlag
from beamloop.science import pixels
from beamloop.science.calibration import Calibration
from beamloop.science.coding import rans, tiles
from beamloop.science.geometry import tiled_geometry
from beamloop.science.pixels import MASKED, Compressor, decompress
from beamloop.science.reduction.photons import Converter
from tests.science.frames import add_spots, jungfrau, jungfrau_words

PINNED = Path(__file__).with_name("pixels_in_format_2.bin")
PINNED_SHAPE = (70, 150)
SHAPE = (500, 531)


def stored(frames, calibration=None, mask=None, modules=(1, 1), drifts=None, **fields):
    """The blobs of these frames. Without a calibration, their values are photons, and may be negative."""
    frames = np.asarray(frames)
    shape = frames.shape[1:]
    calibration = calibration or Calibration(np.zeros(shape), np.full(shape, 1000 / 8000), 8000)
    geometry = tiled_geometry(shape, 0.1, 100, calibration.photon_energy_ev, modules)
    converter = Converter(geometry, calibration, np.zeros(shape, bool) if mask is None else mask)
    rows = np.zeros(len(frames), ROW)
    for name, value in fields.items():
        rows[name] = value
    drifts = np.zeros((len(frames), 1), np.float32) if drifts is None else drifts
    raw = converter.raw(frames)
    unmasked = converter.unmasked(frames, raw, frames.dtype)
    blobs = Compressor(geometry.panel_map, converter.rough).compress_each(
        raw, converter.conversion(frames.dtype), rows, drifts, np.arange(len(frames)), unmasked
    )
    assert rows["pixel_bytes"].tolist() == [len(blob) for blob in blobs]
    return blobs


def only_in(version, *arguments, **keywords):
    with pytest.MonkeyPatch.context() as patch:
        blobs = Compressor._blobs
        patch.setattr(Compressor, "_blobs", lambda *call: (blobs(*call[:3], version == 2)[0], []))
        found = stored(*arguments, **keywords)
    assert {blob[0] for blob in found} == {version}
    return found


def water(shape=SHAPE):
    radius = np.hypot(*(np.indices(shape) - np.array(shape)[:, None, None] / 2)) / max(shape)
    return 0.5 + 2 * np.exp(-0.5 * ((radius - 0.35) / 0.07) ** 2)


def spots(rng, mean, count, photons):
    return add_spots(mean, rng.uniform(5, np.array(mean.shape[::-1]) - 5, (count, 2)), photons)


ROWS, COLUMNS = np.indices(SHAPE)
KINDS = {
    "empty": lambda rng: np.zeros(SHAPE),
    "constant": lambda rng: np.full(SHAPE, 300),
    "masked whole": lambda rng: np.full(SHAPE, MASKED),
    **{
        f"water x {x}": lambda rng, x=x: rng.poisson(spots(rng, x * water(), 20, 400))
        for x in (0.05, 1, 40, 2e3)
    },
    **{f"flat {x}": lambda rng, x=x: rng.poisson(x, SHAPE) for x in (1e-3, 0.2, 1, 8, 30, 54, 16383, 1e6)},
    **{f"noise {x}": lambda rng, x=x: np.rint(rng.normal(0, x, SHAPE)) for x in (0.3, 5, 2e4)},
    "far below zero": lambda rng: rng.poisson(3, SHAPE) - 16386,
    "spots alone": lambda rng: rng.poisson(spots(rng, np.zeros(SHAPE), 200, 400)),
    "a dark half": lambda rng: rng.poisson(13.0 * (ROWS > 440)),
    "multiples of ten": lambda rng: 10 * rng.poisson(water()),
    "extremes": lambda rng: rng.choice(
        [-(2**30), -32768, -16384, -16383, 0, 16383, 16384, 32767, 2**30], SHAPE
    ),
    "masked among large": lambda rng: rng.choice([MASKED, -32767, -1, 3, 254, 255, 256, 32766, 32767], SHAPE),
    "gaps": lambda rng: np.where(
        (ROWS % 212 > 194) | (COLUMNS % 194 > 186), MASKED, rng.poisson(20 * water())
    ),
    **{
        f"masked {x}": lambda rng, x=x: np.where(rng.random(SHAPE) < x, MASKED, rng.poisson(water()))
        for x in (0.003, 0.03, 0.5)
    },
}


@pytest.mark.parametrize("kind", KINDS)
def test_every_kind_of_frame_comes_back_exactly_and_is_at_most_a_hundredth_larger_than_in_format_1(kind):
    counts = KINDS[kind](np.random.default_rng(1)).astype(np.int32)
    background = np.maximum(counts, 0).mean()
    (chosen,), (old,), (new,) = (
        stored([counts], background=background),
        *(only_in(version, [counts], background=background) for version in (1, 2)),
    )
    for blob in chosen, old, new:
        assert (decompress(blob, SHAPE) == counts).all()
        small, masked, places, large = pixels.unpack(blob, SHAPE)
        flat = small.astype(np.int32)
        flat[masked], flat[places] = MASKED, large
        assert (flat == counts.ravel()).all() and MASKED not in large
    assert len(chosen) <= 1.01 * len(old)


@pytest.mark.parametrize(("level", "most"), [(0.3, 1.025), (1, 1.025), (10, 1.025), (40, 1.05)])
def test_photon_noise_takes_little_more_than_its_entropy(level, most):
    """The entropy knows each pixel's own mean. On a bright ring, that changes within a tile by more than the noise."""
    mean = level * water((1024, 1024))
    counts = np.random.default_rng(2).poisson(mean)
    (blob,) = stored([counts.astype(np.uint16)], background=mean.mean())
    assert len(blob) < most * -poisson.logpmf(counts, mean).sum() / np.log(256)


@pytest.mark.parametrize("shape", [(1, 1), (1, 5000), (5000, 1), (31, 33), (32, 32), (65, 2049), (2100, 33)])
@pytest.mark.parametrize("dtype", ["u2", "i4", "f4"])
def test_any_shape_and_type_comes_back_in_both_formats(shape, dtype):
    counts = np.random.default_rng(3).poisson([[[0.5]], [[30]], [[3000]]], (3, *shape))
    for version in 1, 2:
        for blob, frame in zip(only_in(version, counts.astype(dtype)), counts, strict=True):
            assert (decompress(blob, shape) == frame).all()


def test_floats_are_rounded_and_those_that_are_no_counts_are_masked():
    frame = np.random.default_rng(4).normal(3, 2, SHAPE).astype(np.float32)
    expected = np.rint(frame).astype(np.int32)
    frame[7, :6], expected[7, :6] = [np.nan, np.inf, -np.inf, 3e9, 2.5, -1e9], [*[MASKED] * 4, 2, -(10**9)]
    assert (decompress(only_in(2, [frame])[0], SHAPE) == expected).all()


def test_gain_stages_saturation_and_the_mask():
    rng = np.random.default_rng(5)
    calibration, mask = jungfrau(rng, SHAPE), rng.random(SHAPE) < 0.003
    counts = rng.poisson(spots(rng, water(), 30, 5000))
    words = jungfrau_words(rng, counts, calibration)
    words[50:60, 50:60] = 0xC000
    (blob,) = stored([words], calibration, mask, background=1.3, solvent=2)
    assert blob[0] == 2
    assert (decompress(blob, SHAPE) == np.where(mask | (words == 0xC000), MASKED, counts)).all()
    assert (decompress(blob, SHAPE, with_hidden=True) == np.where(words == 0xC000, MASKED, counts)).all()


def test_each_frame_has_its_own_energy_and_each_module_its_own_drift():
    rng, shape = np.random.default_rng(6), (540, 510)
    panels = tiled_geometry(shape, 0.1, 100, 8000, (2, 3)).panel_map
    counts, drifts = rng.poisson(water(shape), (3, *shape)), rng.uniform(-2, 2, (3, 6)).astype(np.float32)
    energies, offsets = np.array([8000, 10_000, 6000]), np.array([0.7, 0, -0.6])
    photons = counts + drifts[:, panels] + offsets[:, None, None]
    words = np.rint(1000 + 5 * energies[:, None, None] / 1000 * photons).astype(np.uint16)
    calibration = Calibration(np.full(shape, 1000.0), np.full(shape, 5.0), 8000)
    fields = {"photon_ev": energies, "offset": offsets, "flags": RowFlag.MODULE_DRIFT, "background": 1.3}
    for blob, frame in zip(stored(words, calibration, None, (2, 3), drifts, **fields), counts, strict=True):
        assert blob[0] == 2 and (decompress(blob, shape) == np.where(panels < 0, MASKED, frame)).all()


def test_a_blob_does_not_depend_on_the_frames_before_it():
    frames = [KINDS[kind](np.random.default_rng(7)).astype(np.int32) for kind in KINDS]
    assert stored(frames) == stored(frames[::-1])[::-1]


def test_a_sample_of_quotients_in_float32_is_right_or_one_over_for_every_frequency():
    """The estimate never falls as the state rises, so the first and last state of each quotient bound it."""
    quotients = np.r_[:2048, 2048 : 2**19 - 2048 : 251, 2**19 - 2048 : 2**19]
    for frequency in range(1, rans.TOTAL + 1):
        states = (quotients * frequency + np.array([[0], [frequency - 1]])).astype(np.float32)
        estimate = np.floor(states / np.float32(frequency) + np.float32(0.5))
        assert ((estimate == quotients) | (estimate == quotients + 1)).all()


def test_every_quotient_by_a_round_frequency_is_exact_in_float32():
    """As above. A state loses the bits that would round it up, which leaves it its first 24."""
    quotients = np.arange(2**19, dtype=np.int32)
    for frequency in (it for it in range(1, rans.TOTAL + 1) if not it % rans.round_step(it)):
        states = quotients * frequency + np.array([[0], [frequency - 1]], np.int32)
        reals = (states & ~(states >> 24)).astype(np.float32)
        assert (reals <= states).all() and (reals >= states & -rans.round_step(frequency)).all()
        assert ((reals / np.float32(frequency)).astype(np.int32) == quotients).all()


@pytest.mark.parametrize(("photons", "are_round"), [(0.004, False), (0.5, True), (3, True), (60, True)])
def test_tables_have_round_frequencies_unless_nearly_all_pixels_are_empty(photons, are_round):
    counts = np.random.default_rng(10).poisson(photons, (1024, 1024))
    (blob,) = only_in(2, [counts.astype(np.uint16)])
    (*_, n_tables, _, _, _), numbers, _ = parts_of(blob)
    tables = numbers[: 18 * n_tables].reshape(-1, 18)[numbers[18 * n_tables :][:1024] // 2, 2:]
    share = np.mean([not any(it % rans.round_step(it) for it in table) for table in tables.tolist()])
    assert share > 0.9 if are_round else share < 0.1
    assert (decompress(blob, counts.shape) == counts).all()


def pinned_counts():
    """Low, bright, negative, large and masked counts, from integers alone."""
    noise = np.array([xxhash.xxh3_64_intdigest(b"%d" % place) for place in range(70 * 150)], np.uint64)
    ones = np.unpackbits(noise.view(np.uint8)).reshape(*PINNED_SHAPE, 64).astype(np.int32)
    counts = np.where(np.arange(150) < 64, ones[..., :4].sum(2), 7 * ones.sum(2) + ones[..., 9]).astype(
        np.int32
    )
    counts[40:43], counts[3, 3], counts[9, 5:9] = MASKED, MASKED, [-1, -70_000, 2**30, 99]
    return counts


def parts_of(blob):
    """The header's fields, the list, and the words with the states."""
    fields = list(struct.unpack_from("<BHxIIIIII", blob))
    planes = np.frombuffer(zstandard.decompress(blob[28 : 28 + fields[-1]]), np.uint8).reshape(4, -1)
    return fields, planes.T.copy().view("<i4").ravel(), bytearray(blob[28 + fields[-1] : -8])


def decoded_as_documented(blob):
    """By the description in `tiles`, with none of its code."""
    assert blob[-8:] == struct.pack("<Q", xxhash.xxh3_64_intdigest(blob[:-8]))
    (_, n_states, n_pixels, n_columns, n_tables, n_masks, _, _), numbers, data = parts_of(blob)
    down, across = -(-n_pixels // n_columns // 32), -(-n_columns // 32)
    cuts = np.cumsum([18 * n_tables, down * across, 32 * n_masks])
    tables, choices, masks, escapes = (part.tolist() for part in np.split(numbers, cuts))
    words = np.frombuffer(data[: -4 * n_states], "<u2").tolist()
    states = np.frombuffer(data[-4 * n_states :], "<i4").tolist()
    counts = np.full((32 * down, 32 * across), MASKED)

    def keep(pixel, x):
        states[pixel % n_states] = x if x >= 2**15 else x << 16 | words.pop()

    for tile in reversed(range(down * across)):
        base, shift, *frequencies = tables[choices[tile] // 2 * 18 :][:18]
        starts, symbols = [0, *itertools.accumulate(frequencies)], {}
        mask = [masks.pop() if choices[tile] % 2 else 0 for _ in range(32)][::-1]
        for pixel in reversed(range(1024)):
            if not mask[pixel // 32] >> pixel % 32 & 1:
                x = states[pixel % n_states]
                symbols[pixel] = symbol = next(it for it in range(16) if x % 4096 < starts[it + 1])
                keep(pixel, frequencies[symbol] * (x >> 12) + x % 4096 - starts[symbol])
        for pixel, symbol in symbols.items():
            at = tile // across * 32 + pixel // 32, tile % across * 32 + pixel % 32
            if symbol < 14:
                counts[at] = base + (symbol << shift) + states[pixel % n_states] % 2**shift
                keep(pixel, states[pixel % n_states] >> shift)
            elif symbol == 15:
                folded = escapes.pop() % 2**32
                counts[at] = -(folded + 1) // 2 if folded % 2 else folded // 2
    assert not words + masks + escapes and set(states) == {2**15}
    return counts[: n_pixels // n_columns, :n_columns]


def test_the_pinned_blob_and_todays_decode_as_the_format_says():
    pinned = PINNED.read_bytes()
    assert xxhash.xxh3_64_hexdigest(pinned) == "a311402476cc9035"  # Never write this file again.
    for blob in pinned, *only_in(2, [pinned_counts()]):
        assert (decoded_as_documented(blob) == pinned_counts()).all()
        assert (decompress(blob, PINNED_SHAPE) == pinned_counts()).all()
    pixels.load_kernels()


def test_every_changed_byte_and_every_cut_is_refused():
    blob = PINNED.read_bytes()
    for place in range(len(blob)):
        for damaged in blob[:place], blob[:place] + bytes([blob[place] ^ 1 << place % 8]) + blob[place + 1 :]:
            with pytest.raises(Corrupt):
                decompress(damaged, PINNED_SHAPE)


def between_guard_pages(shape, dtype, at_the_end):
    """Zeros that touch a page which nobody may read or write."""
    size = int(np.prod(shape)) * np.dtype(dtype).itemsize
    inner = -(-size // mmap.PAGESIZE) * mmap.PAGESIZE
    room = np.frombuffer(mmap.mmap(-1, inner + 2 * mmap.PAGESIZE), np.uint8)
    for guard in room, room[-mmap.PAGESIZE :]:
        assert not ctypes.CDLL(None).mprotect(ctypes.c_void_p(guard.ctypes.data), mmap.PAGESIZE, 0)
    return room[mmap.PAGESIZE + (inner - size) * at_the_end :][:size].view(dtype).reshape(shape)


def guarded(value, at_the_end):
    if isinstance(value, tuple):
        parts = [guarded(part, at_the_end) for part in value]
        return type(value)(*parts) if hasattr(value, "_fields") else tuple(parts)
    if not isinstance(value, np.ndarray):
        return value
    copy = between_guard_pages(value.shape, value.dtype, at_the_end)
    copy[...] = value
    copy.flags.writeable = value.flags.writeable
    return copy


def forged(rng, blob):
    """Damaged behind a right checksum."""
    fields, numbers, data = parts_of(blob)
    odd = [0, 1, -1, 2, 9, 32, 128, 256, 4096, 2**31 - 1, -(2**31), int(rng.integers(-5000, 5000))]
    match rng.integers(7):
        case 0:
            place = rng.integers(1, 7)
            fields[place] = int(rng.choice([*odd, fields[place] + 1, 35, 75])) % (
                2**16 if place == 1 else 2**32
            )
        case 1:
            numbers[rng.integers(18 * fields[4] + 15)] = rng.choice(odd)
        case 2:  # A table that still adds up.
            first = 18 * rng.integers(fields[4])
            numbers[first + 1 : first + 18] = (
                rng.integers(9),
                *rng.multinomial(4096, rng.dirichlet([0.1] * 16)),
            )
        case 3:
            numbers[rng.integers(len(numbers), size=3)] ^= 1 << int(rng.integers(31))
        case 4:
            data[rng.integers(len(data))] ^= rng.integers(1, 256)
        case 5:
            data = data[rng.integers(len(data)) :]
        case 6:
            data = rng.bytes(rng.integers(2 * len(data)))
    listed = zstandard.compress(numbers.view(np.uint8).reshape(-1, 4).T.tobytes())
    content = struct.pack("<BHxIIIIII", *fields[:-1], len(listed)) + listed + bytes(data)
    return content + struct.pack("<Q", xxhash.xxh3_64_intdigest(content))


def test_forged_blobs_never_make_the_decoder_leave_its_arrays(monkeypatch):
    """Each of the kernel's arrays begins or ends at a guard page, so that one step outside ends the process."""
    rng, decode, blob, verdicts = np.random.default_rng(8), tiles._decode, PINNED.read_bytes(), []

    def decode_guarded(*arguments):
        verdicts.append(decode(*guarded(arguments, len(verdicts) % 2)))
        return verdicts[-1]

    monkeypatch.setattr(tiles, "_decode", decode_guarded)
    for _ in range(int(os.environ.get("FORGED_BLOBS", 2000))):
        try:
            (decompress, pixels.unpack)[rng.integers(2)](forged(rng, blob), PINNED_SHAPE)
        except Corrupt as error:
            assert "stored frame" in str(error)
    assert verdicts.count(False) > 1000


@pytest.mark.parametrize("shape", [(1, 1), (64, 64), (33, 2100), (2100, 33)])
def test_the_worst_frames_never_make_the_encoder_leave_its_arrays(monkeypatch, shape):
    rng, code = np.random.default_rng(9), pixels._code_frames
    monkeypatch.setattr(pixels, "_PACK_BYTES", 0)  # Only the room for one frame is made.

    def code_guarded(*arguments):
        for at_the_end in False, True:
            code(*guarded(arguments, at_the_end))
        return code(*arguments)

    monkeypatch.setattr(pixels, "_code_frames", code_guarded)
    for frame in rng.integers(-(2**24), 2**24, shape, "i4"), rng.poisson(9000, shape).astype("u2"):
        for version in 1, 2:
            assert (decompress(only_in(version, [frame])[0], shape) == frame).all()
            (blob,) = only_in(version, [frame], mask=rng.random(shape) < 0.75 * (frame.size > 1))
            assert (decompress(blob, shape, with_hidden=True) == frame).all()


def digest_of_all_kinds():
    digest = xxhash.xxh3_64(decompress(PINNED.read_bytes(), PINNED_SHAPE))
    for kind in KINDS:
        counts = KINDS[kind](np.random.default_rng(1)).astype(np.int32)
        for frame in counts, counts.clip(0, 60_000).astype(np.uint16):
            for blob in *stored([frame]), *only_in(2, [frame]):
                assert (decompress(blob, SHAPE) == frame).all()
                digest.update(blob)
    return digest.hexdigest()


AVX2 = "+avx2,+fma,+bmi2,+popcnt"


@pytest.mark.parametrize(
    "features", ["", AVX2, f"{AVX2},+avx512f,+avx512bw"], ids=["plain", "AVX2", "Skylake"]
)
def test_other_processors_write_the_same_bytes_and_read_the_same_counts(features):
    """A row's checksum covers the size of its pixels, and any machine may reduce a frame that is sent again."""
    if not all(binding.get_host_cpu_features().get(it[1:]) for it in features.split(",") if it):
        pytest.skip("This processor lacks those instructions.")
    script = "from tests.science.test_pixel_formats import *; print(digest_of_all_kinds())"
    other = subprocess.run(
        [sys.executable, "-c", script],
        env=os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": features},
        cwd=Path(__file__).parents[2],
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    )
    assert other.stdout.strip() == digest_of_all_kinds()
