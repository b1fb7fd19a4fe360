"""The compiled loops give what the plain code gives."""

from random import Random

import pytest
import xxhash

from beamloop.errors import Corrupt
from beamloop.model.records import BatchId
from beamloop.net import compiled
from beamloop.net.disk import FolderDisk
from beamloop.net.wire import checksums_of
from beamloop.storage.batch import new_batches
from beamloop.storage.protocol import CopyBatches
from tests.storage.test_committing import batch_of


@pytest.fixture(autouse=True)
def loaded():
    compiled.load()


def test_checksums_of_parts_of_any_size():
    sizes = [[], [0], [1], [239, 0, 2], [3_000_001, 7, 1024], [64] * 40]
    groups = [[Random(size).randbytes(size) for size in group] for group in sizes]
    assert checksums_of(groups) == [xxhash.xxh3_64_intdigest(b"".join(parts)) for parts in groups]


def test_damage_to_any_batch_of_a_large_copy_is_found():
    batches = new_batches({BatchId(1, n): [batch_of(n, 600_000).records()] * 2 for n in range(3)})
    packet = b"".join(part for batch in batches for part in batch.parts())
    CopyBatches().check(memoryview(packet))
    for number in range(3):
        (damaged := bytearray(packet))[(number + 1) * len(packet) // 3 - 1] ^= 1
        with pytest.raises(Corrupt, match="pixels"):
            CopyBatches().check(memoryview(damaged))


def test_reads_that_are_short_or_fail_are_told_as_without_the_loop(tmp_path):
    (disk := FolderDisk(tmp_path)).replace("inner/file", b"abcdefgh")
    assert disk.gather("inner/file", [(1, 2), (4, 0), (6, 9), (20, 1)]) == [b"bc", b"", b"gh", b""]
    with pytest.raises(IsADirectoryError):
        disk.gather("inner", [(0, 1), (2, 1)])
