"""What single shots cost and how soon they show, on a cluster of real processes.

python -m benchmarks.export.single_shots chip      # From a patch's last well to the page, on 25,600 wells.
python -m benchmarks.export.single_shots rows      # A million rows with eight values, in batches of ten.
python -m benchmarks.export.single_shots cost      # Processor time a frame at 10 kHz, with eight values and without.
python -m benchmarks.export.single_shots export    # 22,764 small hits, with their pixels.
python -m benchmarks.export.single_shots follow    # From a hit's acknowledgement to its part.
"""

import argparse
import asyncio
import os
import shutil
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from beamloop.adapters.export.cxi import frames_in
from beamloop.edge.loans import Loan
from beamloop.model.records import Kind, Records
from beamloop.model.values import pack_values
from beamloop.net.access import host_in
from beamloop.science.reducer import reducer_for
from beamloop.sim.physics.truth import frame_info
from beamloop.sim.scenario import Detector, Sample, Scenario
from beamloop.storage.batch import select_rows
from beamloop.storage.client import LogClient
from benchmarks.export.export_shift import cpu_times
from tests.api.support import wait_until
from tests.shots.rig import Rig

EIGHT = {"pulse_id": "int"} | dict.fromkeys(["x_um", "y_um", *(f"v{n}" for n in range(5))], "float")
SIDE = 160


def eight_of(frames):
    positions = {"x_um": 125.0 * (frames % SIDE), "y_um": 125.0 * (frames // SIDE % SIDE)}
    return {"pulse_id": 10**12 + frames, **positions, **{f"v{n}": frames / (n + 2) for n in range(5)}}


def chip(folder, _):
    from playwright.sync_api import sync_playwright

    wells = np.arange(SIDE**2)
    in_patch = (abs(wells % SIDE - 100) < 10) & (abs(wells // SIDE - 140) < 10)
    with (
        Rig(folder, Scenario(detector=Detector(rate_hz=2000)), EIGHT, "chip", edge=4) as rig,
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        page, frames, waits_s = (
            browser.new_page(viewport={"width": 1600, "height": 4000}),
            rig.truth.frames(0, SIDE**2),
            [],
        )
        frames["crystals"] = in_patch
        page.goto(rig.url)
        page.wait_for_selector("#map-chart .empty")
        drawn = "document.getElementById('map-chart').data?.[0].z.flat().filter((it) => it === 1).length"
        for rows in np.split(wells, SIDE * np.arange(130, 152, 2)):
            rig.send(frames[rows], eight_of(rows))
            began, hits = time.monotonic(), int(in_patch[: rows[-1] + 1].sum())
            wait_until(lambda hits=hits: page.evaluate(drawn) == hits)
            waits_s += [time.monotonic() - began] * bool(in_patch[rows].any())
        print(
            f"chip: drawn {np.median(waits_s):.2f} s after the acknowledgement, at most {max(waits_s):.2f} s"
        )
        began = time.monotonic()
        rig.run("map", "x_um", "y_um", "--url", rig.url)
        print(f"beamloop map: {time.monotonic() - began:.2f} s")


def rows(folder, options):
    """With 16 edge nodes at 10 kHz, a batch has about ten rows. Real records are repeated under new numbers."""
    with Rig(
        folder,
        Scenario(detector=Detector(rate_hz=10_000), sample=Sample(hit_prob=0.02)),
        EIGHT,
        edge=options.edges,
    ) as rig:
        truth = rig.truth.frames(0, 2000)
        real = reducer_for(rig.cluster).reduce(rig.series.run, rig.camera.render(truth), frame_info(truth))
        pieces = [select_rows(real, range(first, first + 10)) for first in range(0, len(truth), 10)]
        numbers = iter(range(options.rows // 10))

        async def save_some():
            with closing(LogClient(host_in(rig.cluster, "bench"), rig.cluster.nodes("edge"))) as log:
                for number in numbers:
                    piece = pieces[number % len(pieces)]
                    (table := piece.rows.copy())["frame"] = frames = 10 * number + np.arange(10)
                    rig.series = replace(rig.series, captured=10 * number + 10)
                    values = pack_values(frames, eight_of(frames))
                    await log.save(Records(Kind.ROWS, real.run, table, piece.details, values=values), 30)

        async def save_all():
            await asyncio.gather(*(save_some() for _ in range(48)))

        asyncio.run(save_all())
        result = rig.settled()
        for which in "first", "second":
            before = cpu_times(pids := [rig.supervisor.processes[it].pid for it in ("api0", "edge0")])
            began, table = time.monotonic(), rig.client.frames(0)
            api_s, edge_s = (it - before[pid] for pid, it in cpu_times(pids).items())
            print(f"rows: {len(table['frame']):,} in {time.monotonic() - began:.2f} s, the {which} time")
            print(f"  The API computed for {api_s:.2f} s, and one edge node for {edge_s:.2f} s")
            assert table["hit"].sum() == result.edge.hits and table["indexed"].sum() == result.remote.indexed
            assert all(
                np.array_equal(table[name], it) for name, it in eight_of(np.arange(options.rows)).items()
            )
        began = time.monotonic()
        assert sum(rig.client.map("x_um", "y_um").hits) == result.edge.hits
        print(f"their map: {time.monotonic() - began:.2f} s")


def cost(folder, options):
    """In turns of two seconds. The sender is this process, and its pixels are drawn beforehand."""
    scenario = Scenario(
        detector=Detector(shape=(512, 512), pixel_mm=0.2, rate_hz=10_000), sample=Sample(hit_prob=0.02)
    )
    with Rig(folder, scenario, EIGHT) as rig:
        truth, block = rig.truth.frames(0, 400), options.block
        pixels, info, spent_s = rig.camera.render(truth), frame_info(truth), {True: [], False: []}
        pids = [
            os.getpid(),
            *(it.pid for name, it in rig.supervisor.processes.items() if name[:4] in ("edge", "ledg")),
        ]

        async def turn(with_values):
            began, first = time.monotonic(), rig.series.captured
            values = eight_of(first + np.arange(20_000))
            for at in range(0, 20_000, block):
                own = slice(at % len(truth), at % len(truth) + block)
                (its := info[own].copy())["frame"] = first + at + np.arange(block)
                rig.series = replace(rig.series, captured=first + at + block)
                some = {name: it[at : at + block] for name, it in values.items()} if with_values else None
                rig.lane.offer(rig.series.run, its, Loan(pixels[own]), values=some)
                await rig.lane.flush(500)
                await asyncio.sleep(max(began + (at + block) / 10_000 - time.monotonic(), 0))
            await rig.lane.flush()

        for with_values in [True, False] * options.turns:
            before = cpu_times(pids)
            rig.call(turn(with_values))
            spent_s[with_values].append([it - before[pid] for pid, it in cpu_times(pids).items()])
        assert not rig.lost, rig.lost[0][2]
        on, off = (np.mean(spent_s[it][1:], axis=0) / 20_000 * 1e6 for it in (True, False))
        print(
            f"blocks of {block}: lane, edges and ledger took {on.round(1)} us a frame, and {off.round(1)} without"
        )
        print(f"  {on.sum() - off.sum():+.1f} us, {on.sum() / off.sum() - 1:+.1%}")


def small_hits(folder, **counts):
    detector = Detector(shape=(512, 512), pixel_mm=0.2, rate_hz=200, masked_frac=0.002)
    return Rig(folder, Scenario(duration_s=3600, detector=detector, sample=Sample(hit_prob=1)), {}, **counts)


def export(folder, options):
    if not (folder / "cluster.toml").exists():
        with small_hits(folder, worker=4) as rig:
            frames = rig.truth.frames(0, options.hits)
            frames["crystals"] = 1
            rig.send(frames, {})
            assert rig.settled().edge.coverage.included == options.hits
    shutil.rmtree(out := folder / "export", ignore_errors=True)
    began = time.monotonic()
    subprocess.run(
        ["taskset", "-c", options.cores, *Rig.command("export")], cwd=folder, check=True, capture_output=True
    )
    took_s, size_bytes = time.monotonic() - began, sum(it.stat().st_size for it in out.glob("epoch_*"))
    content, began = os.urandom(1 << 24), time.monotonic()
    with (out / "plain").open("wb") as file:
        file.writelines([content] * (size_bytes >> 24))
        os.fsync(file.fileno())
    disk_s = time.monotonic() - began
    shutil.rmtree(out)
    print(
        f"export: {took_s:.1f} s for {size_bytes / 1e6:,.0f} MB on cores {options.cores}. The disk takes {disk_s:.1f} s"
    )


def follow(folder, _):
    with (
        small_hits(folder) as rig,
        subprocess.Popen(rig.command("export", "--follow"), cwd=folder) as follower,
    ):
        frames, began, saved_at = rig.truth.frames(0, 9000), time.monotonic(), np.zeros(9000)
        for first in range(0, len(frames), 100):
            time.sleep(max(began + first / 200 - time.monotonic(), 0))
            rig.send(frames[first : first + 100], {})
            saved_at[first : first + 100] = time.time()

        def parts():
            return {it: frames_in(it) for it in folder.glob("export/parts/[0-9]*/*.cxi")}

        wait_until(lambda: sum(map(len, parts().values())) == np.count_nonzero(frames["crystals"]), 120)
        follower.terminate()
    waits_s = np.concatenate([it.parent.stat().st_ctime - saved_at[its] for it, its in parts().items()])
    print(
        f"follow: in a part {np.median(waits_s):.1f} s after the acknowledgement, at most {waits_s.max():.1f} s"
    )


def main():
    parts = {it.__name__: it for it in (chip, rows, cost, export, follow)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("part", choices=parts)
    for name, default in {"rows": 1_000_000, "edges": 4, "block": 10, "turns": 5, "hits": 22_764}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--cores", default=",".join(map(str, sorted(os.sched_getaffinity(0)))), help="for the export"
    )
    parser.add_argument("--folder", type=Path, help="It is kept, and `export` uses its hits again.")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        parts[options.part]((options.folder or Path(scratch)).resolve(), options)


if __name__ == "__main__":
    main()
