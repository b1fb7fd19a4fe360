"""What writing over spare files gains on one file system. `python journal/tools/reused_files_speed.py FOLDER`

Fresh and reused files take turns. The time includes removing or recycling each file.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from beamloop.net import compiled
from beamloop.net.disk import FolderDisk
from beamloop.net.steps import in_steps

FILE_BYTES, FILES, KEPT_FILES = 64 << 20, 12, 4


def measure(folder, commit_bytes, spares_bytes):
    disk, data, waits_s = FolderDisk(folder), memoryview(os.urandom(commit_bytes)), []
    disk.limit_spares(spares_bytes)
    starts = range(0, FILE_BYTES, commit_bytes)
    for number in range(-KEPT_FILES, FILES):
        if not number:
            began, began_cpu_s, waits_s = time.monotonic(), time.process_time(), []
        if number >= 0:
            disk.recycle(str(number - KEPT_FILES), [(start, 72) for start in starts])
        for _ in starts:
            before = time.monotonic()
            in_steps(disk.commit)(str(number), [data])
            waits_s.append(time.monotonic() - before)
        disk.finish(str(number))
    size_mb = FILES * len(starts) * commit_bytes / 1e6
    return "{:.0f} MB/s, {:.2f} ms of CPU a MB, a commit {:.1f}/{:.1f} ms".format(
        size_mb / (time.monotonic() - began),
        1000 * (time.process_time() - began_cpu_s) / size_mb,
        *1000 * np.percentile(waits_s, [50, 99]),
    )


compiled.load()
for size_bytes in 1_080_000, 8_640_000:
    for most_bytes in [0, 1 << 30] * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
            print(
                size_bytes, "reused" if most_bytes else "fresh", measure(Path(name), size_bytes, most_bytes)
            )
