"""Which of the reducer's compiled loops take the time. It needs `perf` and `objdump`, and an x86-64 processor.

    PYTHONPATH=. python journal/tools/hot_loops.py hit [--copies 32] [--real FOLDER] [--listing FILE]

numba's code has no symbols, so samples are grouped by address, and each group is named by its commonest instructions.
`--copies` keeps so many cores busy with the same work, since cores share their caches, their memory and their units.
"""

import argparse
import ctypes
import os
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from beamloop.deploy.process import keep_freed_memory
from benchmarks.edge.reduction import simulated, thaumatin
from tests.science.frames import numbered

SECONDS, BLOCK = 3, 4


def output(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout.splitlines()


def instructions(first, last, folder):
    (code := folder / "code").write_bytes(ctypes.string_at(first, last - first + 8))
    flags = "-D", "-b", "binary", "-mi386:x86-64", "-Mintel", "--no-show-raw-insn", f"--adjust-vma={first}"
    lines = (line.split(":", 1) for line in output("objdump", *flags, code)[7:] if ":\t" in line)
    return [(int(address, 16), text.strip()) for address, text in lines]


def profile(reduce_all, n_frames, folder):
    """The ms a frame, and those at each compiled address and in each library."""
    record = "perf", "record", "-q", "-F", "10000", "-e", "cpu-clock", "-o", folder / "samples"
    with subprocess.Popen([*record, "-p", str(os.getpid())]) as perf:
        time.sleep(0.7)
        began_s, rounds = time.thread_time(), 0
        while time.thread_time() < began_s + SECONDS:
            rounds += reduce_all()
        ms = 1000 * (time.thread_time() - began_s) / rounds / n_frames
        perf.send_signal(signal.SIGINT)
    samples, compiled, libraries = (
        output("perf", "script", "-i", record[-1], "-F", "ip,dso"),
        Counter(),
        Counter(),
    )
    for address, library in map(str.split, samples):
        if "perf-" in library or "anon" in library:
            compiled[int(address, 16)] += ms / len(samples)
        else:
            libraries[Path(library.strip("()")).name[:9]] += ms / len(samples)
    return ms, compiled, libraries


def reducing(case, real):
    """A function that reduces all of the case's frames, and the list of those."""
    keep_freed_memory()
    if case in ("hit", "blank"):
        reducer, frames, _ = simulated(1, case == "hit")
    else:
        reducer, frames, _ = thaumatin(real, int(case.rstrip("w")), case.endswith("w"))
    frames, info = frames[: len(frames) // BLOCK * BLOCK], numbered(BLOCK, 1)

    def reduce_all():
        for first in range(0, len(frames), BLOCK):
            reducer.reduce_each(1, frames[first : first + BLOCK], info)
        return 1

    reduce_all()
    return reduce_all, frames


def main(options, folder):
    reduce_all, frames = reducing(options.case, options.real)
    copies = []
    for _ in range(options.copies - 1):
        copies.append(os.fork())
        if not copies[-1]:
            frames[:] = [frame.copy() for frame in frames]
            while reduce_all():
                pass
    time.sleep(2 * bool(copies))
    ms, compiled, libraries = profile(reduce_all, len(frames), folder)
    for copy in copies:
        os.kill(copy, signal.SIGKILL)
    print(f"{ms:.2f} ms;", *(f"{name} {spent:.2f}" for name, spent in libraries.most_common(4)))
    groups, listing = [], []
    for address in sorted(it for it in compiled if compiled[it] > ms / 12_000):
        groups += [[address, address]] * (not groups or address - groups[-1][1] >= 64)
        groups[-1][1] = address
    for first, last in groups:
        if (spent := sum(compiled[it] for it in compiled if first <= it <= last)) > ms / 70:
            code = instructions(first, last, folder)
            names = Counter(text.split()[0] for _, text in code if "mov" not in text)
            hottest = max(code, key=lambda it: compiled[it[0]])
            print(f"{spent:.2f} in {len(code)}:", *[it for it, _ in names.most_common(4)], end="")
            print(f" | {compiled[hottest[0]]:.2f} {hottest[1].split()[0]}")
            listing += [f"== {spent:.2f} ms", *(f"{1000 * compiled[at]:5.0f} {text}" for at, text in code)]
    if options.listing:
        options.listing.write_text("\n".join(listing))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "case", help="hit, blank, or a thaumatin frame's number. With w after it, as JUNGFRAU words."
    )
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--real", type=Path)
    parser.add_argument(
        "--listing", type=Path, help="It gets each loop's instructions, with their microseconds."
    )
    with tempfile.TemporaryDirectory() as name:
        main(parser.parse_args(), Path(name))
