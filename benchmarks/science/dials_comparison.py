"""Integration against DIALS's, on the same frames and the same machine.

    python -m benchmarks.science.dials_comparison real --dials ENV --data CHECKOUT --work FOLDER
    python -m benchmarks.science.dials_comparison simulated --dials ENV --work FOLDER [--stills 200]
    python -m benchmarks.science.dials_comparison speed
    python -m benchmarks.science.dials_comparison commands --dials ENV --work FOLDER [--stills 200]
    python -m benchmarks.science.dials_comparison export --dials ENV --data CHECKOUT --work FOLDER

ENV holds DIALS: `micromamba create -p ENV -c conda-forge dials 'numpy<2.4' 'pandas<3'`.
CHECKOUT is of dials/data-files, whose
`thaumatin_grid` and `ssx_CuNiR_test_data` are other people's measurements (Diamond Light Source, CC-BY-4.0). What DIALS
works out is kept in FOLDER, and used again. Each program finds its own peaks and indexes them itself.

`real` compares the intensities. `simulated` merges each program's intensities in the same way, and compares both with
the truth. `speed` needs no DIALS. DIALS's time is that of `dials.ssx_integrate`, less that of starting it.
`export` replays the real frames, and compares DIALS's intensities from their NXmx export with those from the originals.
`commands` exports a simulated run with two tags, runs its dials.sh, and lists the merged files.
"""

import argparse
import asyncio
import json
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import fabio
import gemmi
import numpy as np

from beamloop.adapters.export.cxi import frames_in
from beamloop.deploy.layout import free_addresses
from beamloop.model.records import FRAME_INFO
from beamloop.science.cell import Cell
from beamloop.science.geometry import EV_ANGSTROM, Geometry, Panel
from beamloop.science.indexing import Indexer
from beamloop.science.integration import INTEGRATED, REFLECTION, Integrator, Intensities
from beamloop.science.merging import Merge, reference_from
from beamloop.science.merging.merge import Merged
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from beamloop.sim.stage import staged

NPROC = f"nproc={len(os.sched_getaffinity(0))}"
D_MIN_A = 1.8  # Of the simulated crystals.
PIXEL_MM = 0.172  # Of a PILATUS.
REAL = {
    "thaumatin": ("thaumatin_grid", "thau_3_2_000[1-8].cbf.bz2", (57.8, 57.8, 150, 90, 90, 90), "P41212"),
    "CuNiR": ("ssx_CuNiR_test_data", "merlin*.cbf", (96.4, 96.4, 96.4, 90, 90, 90), "P213"),
}
CBF_HEADER = """# Detector: PILATUS 1M, S/N 10-0000
# 2020-01-01T00:00:00.000
# Pixel_size 172e-6 m x 172e-6 m
# Silicon sensor, thickness 0.000001 m
# Exposure_time 0.01 s
# Exposure_period 0.01 s
# Count_cutoff 1000000 counts
# Wavelength {wavelength_a} A
# Detector_distance {distance_m} m
# Beam_xy (490.5, 521.5) pixels
# Start_angle 0.0 deg.
# Angle_increment 0.0 deg."""


class Dials:
    def __init__(self, environment, folder):
        self.folder, self.path = folder, f"{environment.resolve() / 'bin'}:{os.environ['PATH']}"
        folder.mkdir(parents=True, exist_ok=True)

    def run(self, *command):
        """Its CPU seconds."""
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        environment = os.environ | {"PATH": self.path, "OMP_NUM_THREADS": "1"}
        subprocess.run(
            list(map(str, command)), cwd=self.folder, env=environment, check=True, capture_output=True
        )
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before

    def crystals(self, *experiments):
        self.run(
            "python",
            Path(__file__).resolve().parents[1] / "peers/dials_reflections.py",
            "out.json",
            *experiments,
        )
        return json.loads((self.folder / "out.json").read_text())

    def process(self, images, cell, *import_options):
        """The crystals, and the CPU seconds of integrating them."""
        if not (kept := self.folder / "result.json").exists():
            self.run("dials.import", *images, "convert_sequences_to_stills=True", *import_options)
            self.run("dials.find_spots", "imported.expt", NPROC)
            known = (
                f"unit_cell={','.join(map(str, cell.parameters))}",
                f"space_group={cell.space_group.replace(' ', '')}",
            )
            self.run("dials.ssx_index", "imported.expt", "strong.refl", *known, NPROC)
            cpu_s = self.run("dials.ssx_integrate", "indexed.expt", "indexed.refl", NPROC, "batch_size=500")
            cpu_s -= self.run("dials.ssx_integrate", "-h")
            kept.write_text(
                json.dumps([self.crystals(*sorted(self.folder.resolve().glob("integrated_*.expt"))), cpu_s])
            )
        return json.loads(kept.read_text())


class Pipeline:
    """Integrates a frame from its stored pixels, as a worker does, and keeps the CPU seconds of each hit."""

    def __init__(self, geometry, cell):
        self.geometry, self.reducer, self.indexer = geometry, Reducer(geometry), Indexer(cell)
        self.integrator, self.decoding_s, self.integrating_s = Integrator(geometry, cell), [], []
        self.integrator.warm_up()

    def __call__(self, image, frame=0):
        info = np.zeros(1, FRAME_INFO)
        info["photon_ev"] = np.nan
        records = self.reducer.reduce(1, image[None], info, keep_pixels=True)
        crystals = self.indexer.records(self.geometry.q(records.details["fs"], records.details["ss"]))
        start = time.thread_time()
        counts = decompress(records.bulk, self.geometry.shape)
        decoded = time.thread_time()
        intensities = self.integrator.integrate(counts, records.details, crystals, frame=frame)
        if len(crystals):
            self.decoding_s.append(decoded - start)
            self.integrating_s.append(time.thread_time() - decoded)
        return intensities

    def report(self, dials_s=None, dials_frames=0):
        decoding, integrating = (1e3 * np.mean(each[1:]) for each in (self.decoding_s, self.integrating_s))
        print(f"  CPU a hit: {decoding:.1f} ms decoding and {integrating:.1f} ms integrating")
        if dials_s:
            theirs = 1e3 * dials_s / dials_frames
            print(f"  DIALS: {theirs:.0f} ms, which is {theirs / (decoding + integrating):.0f} times as much")


def common(ours, theirs):
    """Both intensities of each reflection that both measured on this crystal of DIALS's."""
    for place, basis in enumerate(ours.crystals["basis"]):
        change = basis @ np.linalg.inv(theirs["basis"])
        if abs(change - np.rint(change)).max() < 0.1:
            hkl = (np.array(theirs["hkl"]) @ np.rint(change).T).astype(int).tolist()
            known, own = (
                dict(zip(map(tuple, hkl), theirs["intensity"], strict=True)),
                ours.take(np.array([place])),
            )
            pairs = zip(
                map(tuple, own.reflections["hkl"].tolist()),
                own.reflections["intensity"].tolist(),
                strict=True,
            )
            return np.array([(intensity, known[each]) for each, intensity in pairs if each in known]).reshape(
                -1, 2
            )
    return np.empty((0, 2))


def agreement(pairs):
    ours, theirs = pairs.T
    cc, slope = np.corrcoef(ours, theirs)[0, 1], ours @ theirs / (theirs @ theirs)
    return f"{len(pairs)} common, CC {cc:.4f}, slope {slope:.3f}"


def real(options):
    for name, (folder, pattern, parameters, group) in REAL.items():
        folder, cell = options.data.resolve() / folder, Cell.from_space_group(parameters, group)
        dials, published = Dials(options.dials, options.work / name), folder / "integrated.expt"
        refined = [f"reference_geometry={folder / 'imported_with_ref_5.expt'}"] if published.exists() else []
        crystals, cpu_s = dials.process(sorted(folder.glob(pattern)), cell, *refined)
        n_frames = len({crystal["image"] for crystal in crystals})
        if published.exists():
            crystals = dials.crystals(published)
        fs, ss, origin = np.array(crystals[0]["axes"])
        corner = tuple(origin[:2] / PIXEL_MM)
        panel = Panel(
            "p", range(2527), range(2463), corner, tuple(fs), tuple(ss), 1000 / PIXEL_MM, lowest_value=0
        )
        pipeline = Pipeline(Geometry((panel,), origin[2], EV_ANGSTROM / crystals[0]["wavelength_a"]), cell)
        print(f"{name}, 6 megapixels")
        pairs = [common(pipeline(fabio.open(folder / each["image"]).data), each) for each in crystals]
        for crystal, own in zip(crystals, pairs, strict=True):
            print(f"  {crystal['image']}: {agreement(own) if len(own) else 'not indexed alike'}")
        print(f"  All: {agreement(np.concatenate(pairs))}")
        pipeline.report(cpu_s, n_frames)


def export(options):
    for name, (folder, pattern, parameters, group) in REAL.items():
        images, cell = (
            sorted((options.data.resolve() / folder).glob(pattern)),
            Cell.from_space_group(parameters, group),
        )
        original, exported = (
            Dials(options.dials, options.work.resolve() / f"{name}-{it}") for it in ("cbf", "nxmx")
        )
        header = fabio.open(images[0]).header["_array_data.header_contents"]
        thickness_mm = 1000 * float(header.partition("thickness")[2].split()[0])
        (exported.folder / "sample.cell").write_text(cell.text())
        if not (exported.folder / "export").exists():
            beamloop = sys.executable, "-m", "beamloop"
            exported.run(*beamloop, "replay", *images, "--cell", "sample.cell", "--out", "replayed")
            exported.run(
                *beamloop, "export", "replayed/cluster.toml", "--format=nxmx", f"--sensor=Si:{thickness_mm:g}"
            )
        ours, _ = exported.process(sorted(exported.folder.glob("export/*.nxs")), cell)
        theirs, pairs = original.process(images, cell)[0], []
        print(f"{name}: {len(ours)} crystals from the export, and {len(theirs)} from the originals")
        frames = frames_in(exported.folder / "export/epoch_0000.cxi")
        by_image = {images[frames[it["index"]]].name: it for it in ours}
        for crystal in theirs:
            if own := by_image.get(crystal["image"]):
                # A header does not say which way is up, so compare the lattices in the axes of each one's panel.
                basis = own["basis"] @ panel_axes(own).T @ panel_axes(crystal)
                pairs.append(
                    common(as_intensities([own | {"basis": basis, "image": "still_000001"}], 2.0), crystal)
                )
            print(
                f"  {crystal['image']}: {agreement(pairs[-1]) if own and len(pairs[-1]) else 'not indexed alike'}"
            )
        print(f"  All: {agreement(np.concatenate(pairs))}", flush=True)


async def pump_probe_run(folder, n_hits):
    """Leaves a stopped cluster in the folder, with about so many hits on a detector of four panels."""
    scenario = parse_scenario("""
        detector = { shape = [1024, 1024], pixel_mm = 0.172, modules = [2, 2], rate_hz = 10, resend_window_s = 60 }
        instrument.distance_mm = 140
        nodes = { edge = 2, remote = 1, hutch_indexing = false }
        sample = { hit_prob = 0.8, index_ok = [1, 1], all_reflections = true, d_min_a = 2.5, tag_difference.on = 0.5 }
        tags = { names = ["off", "on"], by = "frame" }
        duration_s = 1000
    """)
    addresses = free_addresses()
    nodes = scenario_nodes(scenario, addresses)
    cluster_file = write_site(folder, Secrets(scenario, 1 << 24), nodes, next(addresses))
    async with staged(cluster_file, addresses, lambda _: None) as stage:
        stage.instrument.begin()
        await asyncio.sleep(n_hits / 8)
        await stage.stop_lanes()
        await asyncio.sleep(8)


def commands(options):
    dials = Dials(options.dials, options.work.resolve() / f"commands-{options.stills}")
    if not (dials.folder / "cluster.toml").exists():
        asyncio.run(pump_probe_run(dials.folder, options.stills))
    dials.run(sys.executable, "-m", "beamloop", "export", "--format", "nxmx")
    (folder,) = (dials.folder / "export/data_sets").iterdir()
    print(json.loads((folder / "data_set.json").read_text()), flush=True)
    dials.run("sh", folder / "dials.sh")
    for path in sorted(folder.glob("dials/merged_*.mtz")):
        merged = gemmi.read_mtz_file(str(path))
        print(f"{path.name}: {merged.nreflections} reflections in {merged.spacegroup.hm}")


def panel_axes(crystal):
    fs, ss, _ = crystal["axes"]
    return np.array([fs, ss, np.cross(fs, ss)])


def stills(count, shape, distance_mm):
    """Simulated lysozyme: the camera, the cell, and the frames as photon counts."""
    scenario = parse_scenario(f"""
        detector = {{ shape = {list(shape)}, pixel_mm = {PIXEL_MM}, modules = [1, 1] }}
        instrument.distance_mm = {distance_mm}
        sample = {{ hit_prob = 0.9, index_ok = [1, 1], all_reflections = true, d_min_a = {D_MIN_A} }}
        duration_s = 1000
    """)
    camera = Camera(Truth(scenario), 1 << 30)
    frames = camera.truth.frames(0, 2 * count + 20)
    hits = frames[frames["crystals"] > 0][:count]
    cell = Cell.from_space_group(scenario.sample.cell, scenario.sample.space_group)
    return camera, cell, (camera.photons(hits[i : i + 1])[0].clip(0) for i in range(count))


def plain(geometry):
    (panel,) = geometry.panels
    counting = Panel(
        "p", panel.rows, panel.columns, panel.corner, panel.fs, panel.ss, panel.pixels_per_m, lowest_value=0
    )
    return Geometry((counting,), geometry.distance_mm, geometry.photon_ev)


def as_intensities(crystals, resolution_a):
    """DIALS's. Its partiality becomes the offset at which a Gaussian has fallen so far."""
    rows, parts = np.zeros(len(crystals), INTEGRATED), []
    for row, crystal in zip(rows, crystals, strict=True):
        row["frame"], row["basis"] = int(crystal["image"][6:12]) - 1, crystal["basis"]
        row["photon_ev"], row["resolution_a"] = EV_ANGSTROM / crystal["wavelength_a"], resolution_a
        row["n_reflections"] = len(own := np.zeros(len(crystal["hkl"]), REFLECTION))
        own["hkl"], own["intensity"], own["sigma"] = (
            crystal["hkl"],
            crystal["intensity"],
            np.sqrt(crystal["variance"]),
        )
        own["offset"] = np.sqrt(
            -2 * np.log(np.clip(crystal["partiality"] / np.max(crystal["partiality"]), 1e-9, 1))
        )
        parts.append(own)
    return Intensities(rows, np.concatenate(parts))


def merged_values(intensities, cell):
    """By hkl, without the fall with resolution."""
    merge = Merge(reference_from(intensities, cell))
    merge.add(intensities)
    merged = Merged.of(merge.total()[0].sum(axis=0))
    hkl = merge.reference.uniques.hkl[merged.counts > 0]
    return dict(zip(map(tuple, hkl.tolist()), merged.relative[merged.counts > 0], strict=True))


def against_truth(ours, theirs, camera, cell):
    print("  d_min  common  CC beamloop  CC DIALS  only beamloop  only DIALS")
    hkl = np.array(sorted(ours.keys() | theirs.keys()))
    values = np.array(
        [(ours.get(each, np.nan), theirs.get(each, np.nan)) for each in map(tuple, hkl.tolist())]
    )
    has, truth = ~np.isnan(values), camera.intensities(hkl)
    shells = (np.linalg.norm(hkl @ np.linalg.inv(cell.basis).T, axis=1) * D_MIN_A) ** 3 * 10 // 1
    for shell in range(10):
        both = (shells == shell) & has.all(axis=1)
        cc = np.corrcoef(truth[both], values[both].T)[0, 1:] if both.sum() > 20 else [np.nan] * 2
        only, d_min_a = has[(shells == shell) & ~both].sum(axis=0), D_MIN_A * (10 / (shell + 1)) ** (1 / 3)
        print(f"  {d_min_a:5.2f} {both.sum():7} {cc[0]:12.3f} {cc[1]:9.3f} {only[0]:14} {only[1]:11}")


def simulated(options):
    images, parts = [], []
    camera, cell, frames = stills(options.stills, (1043, 981), 100)
    geometry, folder = plain(camera.sensor.geometry), options.work.resolve() / f"simulated-{options.stills}"
    pipeline, dials = Pipeline(geometry, cell), Dials(options.dials, folder)
    header = CBF_HEADER.format(wavelength_a=EV_ANGSTROM / geometry.photon_ev, distance_m=0.1)
    for frame, counts in enumerate(frames):
        counts[np.arange(1043) % 212 >= 195], counts[:, np.arange(981) % 494 >= 487] = (
            -1,
            -1,
        )  # A PILATUS's gaps.
        parts.append(pipeline(counts, frame))
        images.append(folder / f"still_{frame + 1:06}.cbf")
        contents = {"_array_data.header_convention": "PILATUS_1.2", "_array_data.header_contents": header}
        fabio.cbfimage.CbfImage(counts, contents).write(images[-1])
    crystals, cpu_s = dials.process(images, cell)
    ours = Intensities.joined(parts)
    both = np.isin(ours.crystals["frame"], [int(crystal["image"][6:12]) - 1 for crystal in crystals])
    print(
        f"Against the truth, on the {len(crystals)} crystals that DIALS integrated, of {len(ours.crystals)}"
    )
    theirs = as_intensities(crystals, np.median(ours.crystals["resolution_a"]))
    against_truth(
        merged_values(ours.take(np.flatnonzero(both)), cell), merged_values(theirs, cell), camera, cell
    )
    pipeline.report(cpu_s, len(crystals))


def speed(options):
    camera, cell, frames = stills(options.stills, (2048, 2048), 200)
    pipeline = Pipeline(plain(camera.sensor.geometry), cell)
    ours = Intensities.joined([pipeline(counts, frame) for frame, counts in enumerate(frames)])
    print(f"4 megapixels, {len(ours.reflections) / len(ours.crystals):.0f} reflections a crystal")
    pipeline.report()
    merge = Merge(reference_from(ours, cell))
    merge.add(ours)
    start = time.thread_time()
    for run in range(1, 11):
        ours.crystals["run"] = run
        merge.add(ours)
    print(f"  Merging: {10 * len(ours.crystals) / (time.thread_time() - start):.0f} crystals/s on one core")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["real", "simulated", "speed", "export", "commands"])
    for name in "dials", "data", "work":
        parser.add_argument(f"--{name}", type=Path)
    parser.add_argument("--stills", type=int, default=200)
    options = parser.parse_args()
    for name in {
        "real": ("dials", "data", "work"),
        "simulated": ("dials", "work"),
        "speed": (),
        "commands": ("dials", "work"),
        "export": ("dials", "data", "work"),
    }[options.what]:
        if getattr(options, name) is None:
            parser.error(f"{options.what} needs --{name}")
    {"real": real, "simulated": simulated, "speed": speed, "export": export, "commands": commands}[
        options.what
    ](options)
