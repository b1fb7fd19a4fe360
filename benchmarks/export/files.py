"""How long `beamloop export`, `audit` and `replay` take, on the folder of a fresh drill that has stopped.

    python -m benchmarks.export.files [--side 256] [--rate 2000] [--seconds 20] [--data /dev/shm]

The export must hold every hit that the drill saved, and the replay of its first frames must find each a hit again.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import h5py
import hdf5plugin
import numpy as np

SCENARIO = """
name = "files"
seed = {seed}
duration_s = {seconds}
drain_s = 120
detector = {{ shape = [{side}, {side}], pixel_mm = {pixel_mm}, rate_hz = {rate}, masked_frac = 0.003 }}
nodes = {{ edge = 2, remote = {workers}, archive = 0 }}
sample = {{ hit_prob = 0.6, background_photons = 0.5, solvent_ring_photons = 2.0 }}
viewers = {{ subscribers = 2, pollers = 0 }}
setting = [{{ id = "S0", at_s = 0.0 }}]
"""
REPLAYED_PIXELS = 1 << 28


def timed(folder, *arguments, check=True):
    began = time.monotonic()
    command = [sys.executable, "-m", "beamloop", *arguments]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
    if check and done.returncode:
        sys.exit(done.stdout + done.stderr)
    return time.monotonic() - began, done.stdout


def measure(folder, options):
    (folder / "files.toml").write_text(SCENARIO.format(pixel_mm=102.4 / options.side, **vars(options)))
    timed(folder, "drill", "files.toml", "--out", ".", check=False)  # Its verdicts are not the subject.
    saved, site = np.load(folder / "saved.npy"), folder / "cluster"
    hits = np.sort(saved["frame"][saved["hit"]])
    for name, extra in ("export without pixels", ["--no-pixels"]), ("export", []):
        seconds, _ = timed(site, "export", *extra)
        print(f"{name}: {len(hits):,} hits in {seconds:.1f} s, {len(hits) / seconds:,.0f} a second")
    with h5py.File(site / "export/epoch_0000.cxi") as file, h5py.File(site / "again.h5", "w") as again:
        if not np.array_equal(np.sort(file["entry_1/beamloop/frame"]), hits):
            sys.exit("The export does not hold the hits that were saved.")
        frames = file["entry_1/data_1/data"][: REPLAYED_PIXELS // options.side**2].clip(0, 60000).astype("u2")
        again.create_dataset("data/data", data=frames, chunks=frames[:1].shape, **hdf5plugin.Bitshuffle())
    print(f"audit: {len(saved):,} frames in {timed(site, 'audit')[0]:.1f} s")
    inputs = "--geom=detector.geom", "--cell=sample.cell", "--mask=mask.npy"
    seconds, printed = timed(site, "replay", "again.h5", *inputs, "--json")
    if (found := json.loads(printed.splitlines()[-1])["edge"]["hits"]) < 0.99 * len(frames):
        sys.exit(f"The replay found {found} hits in {len(frames)}.")
    print(f"replay: {len(frames):,} frames in {seconds:.1f} s (seed {options.seed})")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    numbers = {"side": 256, "rate": 2000, "seconds": 20, "workers": 4, "seed": random.randrange(10**9)}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--data", help="The folder for the nodes' disks and the files.")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        measure(Path(folder), options)


if __name__ == "__main__":
    main()
