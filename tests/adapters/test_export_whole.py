"""An export that succeeds holds every stored hit, and none makes its folder poorer. On real processes."""

import asyncio
import csv
import json
import resource
import shutil
import subprocess
import sys
import tarfile
import time
from contextlib import closing, contextmanager

import h5py
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.export.cxi import PHOTON_ENERGY
from beamloop.adapters.export.receipts import receipts_in
from beamloop.adapters.export.tables import read_csv
from beamloop.config.file import read_cluster, write_cluster
from beamloop.control.epoch_map import (
    INHERITED,
    PREFIX,
    WATERMARK_KEY,
    EpochMap,
    epoch_key,
    geometry_writes,
    map_writes,
)
from beamloop.control.store.sqlite import SqliteFile
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.waking import keepers_of, moved, reading_address
from beamloop.ledger.publishing.published import decode_result, result_key
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import PEAK, ROW, VERSION_SHIFT, Kind, Records, RowFlag
from beamloop.net.access import host_in
from beamloop.net.checked_file import encode_line
from beamloop.storage.client import LogClient
from beamloop.storage.offline import read_folder
from tests.adapters.test_deflate import blob_of
from tests.releases.test_opening import RELEASES, expected, exported_hits, folder, run  # noqa: F401

pytestmark = [
    pytest.mark.system,
    pytest.mark.parametrize("folder", [it for it in RELEASES if "0.2.2" in it.name], indirect=True),
]
# ruff: noqa: F811


@contextmanager
def served(folder):
    serve = [sys.executable, "-m", "beamloop", "experiment", "serve", "default"]
    with subprocess.Popen(serve, cwd=folder, stdout=subprocess.PIPE) as server:
        try:
            assert b"Serving" in server.stdout.readline()
            yield
        finally:
            server.terminate()


def save(folder, *batches):
    async def save_all():
        cluster = read_cluster(folder / "cluster.toml")
        cluster = moved(cluster, {node.name: reading_address(node) for node in keepers_of(cluster)})
        with closing(LogClient(host_in(cluster, "lane"), cluster.nodes("edge"))) as log:
            for records in batches:
                await log.save(records)

    asyncio.run(save_all())


def with_store(folder, writes):
    with closing(SqliteFile(folder / "data/store0/control.sqlite")) as store:
        store.load()
        store.write(writes)


def read_map(folder):
    with closing(SqliteFile(folder / "data/store0/control.sqlite")) as store:
        entries = store.load()
    (known := EpochMap()).apply({key: it for key, it in entries.items() if key.startswith(PREFIX)}, None)
    return known


def hits(run, frames, shape=(128, 128)):
    """Each frame's pixels count its number, modulo 100."""
    blobs = [blob_of(np.full(shape, frame % 100)) for frame in frames]
    rows = np.zeros(len(frames), ROW)
    rows["frame"], rows["flags"], rows["n_peaks"], rows["photon_ev"] = frames, RowFlag.HIT.value, 1, np.nan
    rows["pixel_bytes"] = list(map(len, blobs))
    return Records(Kind.FRAMES, run, rows, np.ones(len(frames), PEAK), b"".join(blobs))


def unplaced_in(out):
    found = {}
    for path in out.glob("unplaced/*"):
        with h5py.File(path) as file:
            frames, images = file["entry_1/beamloop/frame"][:], file["entry_1/data_1/data"][:]
            assert (images == frames[:, None, None] % 100).all()
            found[path.stem] = frames.tolist()
    return found


def test_hits_beyond_the_watermark_and_of_an_unknown_run_are_written_apart_and_in_order(folder, expected):
    with served(folder):
        run(folder, "export")
        save(folder, hits(1, [5000, 5002, 5004]), hits(1, [5001, 5003]), hits(9, [0, 1]))
        assert "Wrote 7 hits that lie in no epoch" in run(folder, "export")
        with pytest.raises(AssertionError, match="frames 5,000 to 5,004 of run 1"):
            run(folder, "audit")
    assert exported_hits(folder / "export") == expected["hits"]
    assert unplaced_in(folder / "export") == {
        "run_0001_from_5000": [5000, 5001, 5002, 5003, 5004],
        "run_0009_from_0": [0, 1],
    }


def test_hits_of_another_size_than_their_epochs_are_written_apart(folder, expected):
    with_store(folder, geometry_writes(INHERITED, (folder / "detector.geom").read_text()))
    geometry = folder / "detector.geom"
    geometry.write_text(geometry.read_text().replace("max_fs = 127", "max_fs = 159"))
    blanks = [frame for frame in range(10) if str(frame) not in expected["hits"]][:2]
    stored = (it.records for it in read_folder(folder / "data/edge0", [Kind.FRAMES]))
    times_s = dict(row for it in stored if it.run == 1 for row in it.rows[["frame", "time_s"]].tolist())
    misfits = hits(1, blanks, (128, 160))
    misfits.rows["time_s"] = [times_s[frame] for frame in blanks]  # Otherwise their numbers are disputed.
    with served(folder):
        save(folder, misfits)
        run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]
    assert unplaced_in(folder / "export") == {"epoch_0000_of_20480_pixels": blanks}


def test_hits_under_disputed_numbers_leave_their_epochs_files_and_are_all_written_apart(folder, expected):
    hit = min(map(int, expected["hits"]))
    blank = next(frame for frame in range(10) if str(frame) not in expected["hits"])
    strays = hits(1, [hit, blank])
    strays.rows["time_s"] = -1.2345
    with served(folder):
        run(folder, "export")
        save(folder, strays)
        for _ in range(2):
            assert "Wrote 3 hits that share their numbers" in run(folder, "export")
        run(folder, "audit")
    assert exported_hits(folder / "export") == {
        key: it for key, it in expected["hits"].items() if key != str(hit)
    }
    with h5py.File(folder / "export/disputed/epoch_0000.cxi") as file:
        frames, images = file["entry_1/beamloop/frame"][:], file["entry_1/data_1/data"][:]
    are_strays = (images == frames[:, None, None] % 100).all(axis=(1, 2))
    assert (sorted(frames[are_strays]), list(frames[~are_strays])) == (sorted([hit, blank]), [hit])


def test_an_epoch_at_an_impossible_distance_or_with_a_nul_in_a_name_keeps_its_pixels(folder, expected):
    with closing(SqliteFile(folder / "data/store0/control.sqlite")) as store:
        first = msgspec.json.decode(store.load()[epoch_key(0)], type=Epoch)
    setting = first.setting | {"distance_mm": 0.0, "sample": "thau\0"}
    with_store(folder, map_writes([replace(first, setting=setting)], None))
    assert "no geometry or stream: 0." in run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]
    assert sorted(path.stem for path in folder.glob("export/*.stream")) == ["epoch_0002", "epoch_0004"]


def test_an_emptied_store_is_not_believed_and_epochs_without_a_result_keep_their_rows(folder, expected):
    for path in folder.glob("data/store0/control.sqlite*"):
        path.unlink()
    assert "have no result" in run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]
    with (folder / "export/epochs.csv").open() as file:
        rows = [(int(row["epoch"]), row["state"]) for row in csv.DictReader(file)]
    assert rows[: len(expected["results"])] == [(it["epoch"], "unpublished") for it in expected["results"]]


def test_it_fails_while_two_edge_nodes_may_hide_a_batch(folder, expected):
    for name in "edge0", "edge1":
        shutil.rmtree(folder / "data" / name)
    with served(folder), pytest.raises(AssertionError, match="only edge0 and edge1 hold"):
        run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]


def add_an_empty_edge_node(folder):
    cluster = read_cluster(folder / "cluster.toml")
    third = replace(cluster.nodes("edge")[0], name="edge2", address=next(free_addresses()))
    write_cluster(replace(cluster, node=(*cluster.node, third)), folder / "cluster.toml")
    shutil.copytree(folder / "data/edge0", folder / "data/edge2", ignore=shutil.ignore_patterns("0*"))


@pytest.mark.parametrize("edges", [2, 3])
def test_it_fails_while_one_edge_node_may_hide_what_the_results_do_not_know_of(folder, expected, edges):
    with served(folder):
        save(folder, hits(1, [5000]))
    if edges == 3:
        add_an_empty_edge_node(folder)
        with_store(folder, {result_key(it["epoch"]): None for it in expected["results"]})
        for path in folder.glob("data/archive*/*.segment"):
            path.unlink()
    for path in sorted(folder.glob("data/edge0/*.segment"))[edges == 2 :]:
        path.unlink()
    (folder / "data/edge1").rename(folder / "away")
    with served(folder), pytest.raises(AssertionError, match="only edge1 holds"):
        run(folder, "export")
    (folder / "away").rename(folder / "data/edge1")
    run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]
    assert unplaced_in(folder / "export") == {"run_0001_from_5000": [5000]}


def test_it_fails_if_only_a_silent_node_knows_that_the_cluster_ran_on(folder):
    with served(folder):
        save(folder, hits(1, [5000]))
    add_an_empty_edge_node(folder)
    for path in sorted(folder.glob("data/edge0/*.segment"))[1:]:
        path.unlink()
    shutil.rmtree(folder / "data/edge1")
    with served(folder), pytest.raises(AssertionError, match="only edge1 holds"):
        run(folder, "export")


def test_it_fails_while_one_edge_node_is_silent_and_hits_lie_in_no_epoch(folder):
    with served(folder):
        save(folder, hits(1, [5000]))
    add_an_empty_edge_node(folder)
    shutil.rmtree(folder / "data/edge1")
    with served(folder), pytest.raises(AssertionError, match="only edge1 holds"):
        run(folder, "export")
    assert unplaced_in(folder / "export") == {"run_0001_from_5000": [5000]}


def test_it_succeeds_without_a_silent_edge_node_only_if_the_user_names_that_node(folder, expected):
    add_an_empty_edge_node(folder)
    shutil.rmtree(folder / "data/edge1")
    with served(folder):
        with pytest.raises(AssertionError, match="add --without edge1"):
            run(folder, "export", "--without", "edge2")
        with pytest.raises(AssertionError, match="in service are edge0, edge1, edge2"):
            run(folder, "export", "--without", "egde1")
        assert "edge1 did not answer" in run(folder, "export", "--without", "edge1")
    assert exported_hits(folder / "export") == expected["hits"]


def test_the_tables_are_kept_when_the_store_has_lost_their_figures(folder):
    run(folder, "export")
    before = {name: (folder / "export" / name).read_bytes() for name in ("epochs.csv", "report.html")}
    for path in folder.glob("data/store0/control.sqlite*"):
        path.unlink()
    assert "Kept epochs.csv" in run(folder, "export")
    assert {name: (folder / "export" / name).read_bytes() for name in before} == before


def test_a_file_is_kept_whatever_its_receipt_says_and_the_other_epochs_are_written(folder, expected):
    run(folder, "export")
    shutil.rmtree(folder / "export/.progress")
    for path in (folder / "data").glob("*/*.segment"):
        path.write_bytes(path.read_bytes()[: path.stat().st_size // 10])
        path.with_suffix(".parity").unlink(missing_ok=True)
    with pytest.raises(AssertionError, match=r"(?s)of epoch 0: .*so it is kept.*of epoch 2: "):
        run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]


def test_a_machine_with_a_label_is_exported_and_a_full_disk_is_named(folder, expected):
    cluster = read_cluster(folder / "cluster.toml")
    nodes = tuple(replace(node, machine="hutch.invalid") for node in cluster.node)
    write_cluster(replace(cluster, node=nodes), folder / "cluster.toml")
    with served(folder):
        run(folder, "export", "--out", "whole")
        assert exported_hits(folder / "whole") == expected["hits"]
        most = (folder / "whole/epoch_0000.cxi").stat().st_size * 3 // 4
        done = subprocess.run(
            [sys.executable, "-m", "beamloop", "export"],
            cwd=folder,
            capture_output=True,
            text=True,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (most, most)),
        )
    assert done.returncode == 1 and "Check the disk" in done.stderr and "Traceback" not in done.stderr
    assert not list(folder.glob("export/*.unfinished"))


def test_reading_a_stopped_cluster_writes_neither_logs_nor_the_store(folder):
    before = {path: path.read_bytes() for path in folder.glob("data/store0/control.sqlite*")}
    run(folder, "export", "--no-pixels")
    assert {path: path.read_bytes() for path in folder.glob("data/store0/control.sqlite*")} == before
    assert not list(folder.glob("data/.logs/*.log"))


def test_a_folder_takes_only_one_of_two_old_beam_times_that_share_an_identity(folder, expected):
    run(folder, "export")
    shutil.rmtree(folder / "data")
    with tarfile.open(next(it for it in RELEASES if "0.2.0" in it.name)) as archive:
        archive.extractall(folder, [it for it in archive if "data/" in it.name], filter="data")
    with pytest.raises(AssertionError, match="another beam time"):
        run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]


@pytest.mark.parametrize("words", [[], ["--no-pixels"]])
def test_a_folder_does_not_take_an_epoch_of_another_past_under_the_same_number(folder, words):
    run(folder, "export", *words)
    if words:
        path = folder / "export/epoch_0002.stream"
        path.write_text(path.read_text().replace("header/int/run = 1", "header/int/run = 7"))
    else:
        with h5py.File(folder / "export/epoch_0002.cxi", "r+") as file:
            file["entry_1/beamloop/run"][()] = 7
    with pytest.raises(AssertionError, match="another past"):
        run(folder, "export", *words)


def test_a_folder_does_not_take_a_transition_of_another_past_under_the_same_number(folder):
    run(folder, "export")
    (folder / "export/transitions").mkdir(exist_ok=True)
    shutil.copy(folder / "export/epoch_0002.cxi", path := folder / "export/transitions/transition_0001.cxi")
    with h5py.File(path, "r+") as file:
        file["entry_1/beamloop/run"][()] = 7
    with pytest.raises(AssertionError, match="another past"):
        run(folder, "export")


def test_a_folder_does_not_take_a_run_that_a_restored_hutch_has_used_again(folder):
    def take_run_2(n_frames):
        known = read_map(folder)
        last = replace(known.current, end_frame=known.final_end(known.current))
        epochs = [last, Epoch(last.number + 1, "steady", 2, 0, None, last.setting)]
        with_store(folder, map_writes(epochs, Watermark(2, n_frames, n_frames, 0.0, 10**6)))
        with served(folder):
            save(folder, hits(2, range(n_frames)))

    run(folder, "export")
    shutil.copytree(folder / "data", folder / "backup")
    take_run_2(20)
    run(folder, "export")
    shutil.rmtree(folder / "data")
    (folder / "backup").rename(folder / "data")
    take_run_2(10)
    with pytest.raises(AssertionError, match="run 2 of another past"):
        run(folder, "export")


@pytest.mark.parametrize("change", ["first frame", "end", "setting"])
def test_a_folder_does_not_take_another_past_of_the_same_run(folder, change):
    run(folder, "export")
    _, moving, second, *_ = read_map(folder).epochs
    changed = {
        "first frame": [
            replace(moving, end_frame=second.first_frame + 5),
            replace(second, first_frame=second.first_frame + 5),
        ],
        "end": [replace(second, end_frame=second.end_frame - 5)],
        "setting": [replace(second, setting=second.setting | {"jet_um": 77.0})],
    }
    with_store(folder, map_writes(changed[change], None))
    with pytest.raises(AssertionError, match="epoch 2 of another past"):
        run(folder, "export")


def give_the_receipts_a_later_indexing_version(folder):
    for path in folder.glob("export/.progress/0*.json"):
        receipt = json.loads(path.read_text())
        receipt["basis"] |= {"version": 1, "meaning": "under a corrected cell"}
        path.write_text(json.dumps(receipt))


def test_a_folder_does_not_keep_an_indexing_version_that_a_backup_has_undone(folder):
    run(folder, "export")
    give_the_receipts_a_later_indexing_version(folder)
    with pytest.raises(AssertionError, match="of another past"):
        run(folder, "export")


@contextmanager
def overtaken_export(folder, *words):
    """It has read the map and the results, and goes on only at the end."""
    script = (
        "from beamloop.adapters.export import run; from beamloop.cli.main import main\n"
        "claim = run.claim_folder\n"
        "run.claim_folder = lambda *given: (print('The map is read.', flush=True), input(), claim(*given))\n"
        f"main({['export', *words]})"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], cwd=folder, **pipes) as slow:
        assert b"The map is read" in slow.stdout.readline()
        yield
        slow.communicate(b"\n")
    assert slow.returncode == 0


def test_a_slow_task_does_not_replace_the_files_of_a_later_indexing_version(folder):
    run(folder, "export")
    before = {path: path.stat().st_mtime_ns for path in folder.glob("export/epoch_*")}
    with overtaken_export(folder):
        give_the_receipts_a_later_indexing_version(folder)
    assert {path: path.stat().st_mtime_ns for path in folder.glob("export/epoch_*")} == before


def test_a_slow_task_adds_its_row_to_the_table_of_a_faster_one(folder):
    run(folder, "export", "--epoch", "4")
    table = folder / "export/epochs.csv"
    with overtaken_export(folder, "--epoch", "0"):
        table.write_text("epoch,run,included\n4,1,1000000\n")
    assert [row["epoch"] for row in read_csv(table)] == ["0", "4"]


def change_the_first_result(folder, change):
    with closing(SqliteFile(folder / "data/store0/control.sqlite")) as store:
        result = decode_result(store.load()[result_key(0)])
    with_store(folder, {result_key(0): msgspec.msgpack.encode(change(result))})


def test_the_tables_are_kept_when_the_store_has_gone_back_to_before_the_indexing(folder):
    run(folder, "export")
    before = (folder / "export/epochs.csv").read_bytes()
    change_the_first_result(
        folder, lambda it: replace(it, state="closed", remote=replace(it.remote, hits_refined=0, indexed=0))
    )
    assert "Kept epochs.csv" in run(folder, "export")
    assert (folder / "export/epochs.csv").read_bytes() == before


def at_version_1(outcomes):
    rows = outcomes.rows.copy()
    rows["reason"] |= 1 << VERSION_SHIFT
    return Records(outcomes.kind, outcomes.run, rows, outcomes.details, outcomes.bulk)


def accept_a_reindexing(folder):
    first = read_map(folder).epochs[0]
    again = replace(
        first, indexing=replace(first.indexing, version=1), superseded=((first.indexing, first.cell),)
    )
    with_store(folder, map_writes([again], None))


def test_an_epoch_that_has_lost_its_result_keeps_its_lattices_through_an_unfinished_reindexing(folder):
    accept_a_reindexing(folder)
    run(folder, "export")
    before = (folder / "export/epoch_0000.stream").read_text()
    with_store(folder, {result_key(0): None})
    run(folder, "export")
    assert "Begin crystal" in before and (folder / "export/epoch_0000.stream").read_text() == before


def test_a_finished_reindexing_is_exported_without_its_result_and_kept_beside_an_old_one(folder):
    run(folder, "export")
    with closing(SqliteFile(folder / "data/store0/control.sqlite")) as store:
        old_result = store.load()[result_key(0)]
    accept_a_reindexing(folder)
    stored = [it.records for it in read_folder(folder / "data/edge0", [Kind.OUTCOMES])]
    with served(folder):
        save(folder, *(at_version_1(it) for it in stored))
    for result in None, old_result:
        with_store(folder, {result_key(0): result})
        run(folder, "export", "--epoch", "0")
        assert json.loads((folder / "export/epoch_0000.json").read_text())["indexing"]["version"] == 1


def test_another_pasts_version_does_not_pass_for_one_that_is_under_way(folder):
    run(folder, "export", "--epoch", "0")
    give_the_receipts_a_later_indexing_version(folder)
    accept_a_reindexing(folder)
    with pytest.raises(AssertionError, match="of another past"):
        run(folder, "export", "--epoch", "0")


def test_served_nodes_make_no_copies(folder):
    for path in folder.glob("data/edge1/*"):
        path.unlink()
    with served(folder):
        run(folder, "export", "--no-pixels")
        time.sleep(1)
    assert not list(read_folder(folder / "data/edge1", [Kind.FRAMES]))


def test_an_export_with_an_older_map_adds_late_hits_to_the_longer_file_of_another(folder, expected):
    older_map = (
        "from beamloop.adapters.export import run; from beamloop.cli.main import main; import msgspec\n"
        "ended = run.ended_epochs\n"
        "run.ended_epochs = lambda *given: [msgspec.structs.replace(ended(*given)[0], end_frame=10)]\n"
        "main(['export', '--epoch', '0'])"
    )
    late = next(frame for frame in range(10) if str(frame) not in expected["hits"])
    with served(folder):
        run(folder, "export")
        save(folder, hits(1, [late]))
        subprocess.run([sys.executable, "-c", older_map], cwd=folder, check=True)
    assert exported_hits(folder / "export").keys() == {*expected["hits"], str(late)}


def test_unplaced_hits_lose_their_file_once_a_last_transition_has_taken_them(folder):
    with closing(SqliteFile(folder / "data/store0/control.sqlite")) as store:
        stored = store.load()
    last, result = msgspec.json.decode(stored[epoch_key(4)], type=Epoch), decode_result(stored[result_key(4)])
    with served(folder):
        save(folder, hits(1, [400]))
        run(folder, "export")
    assert unplaced_in(folder / "export") == {"run_0001_from_400": [400]}
    following = replace(last, number=5, run=2, first_frame=0, end_frame=0)
    lengthened = {result_key(4): msgspec.msgpack.encode(replace(result, end_frame=401))}
    with_store(folder, map_writes([following], None) | lengthened)
    run(folder, "export")
    assert "400" in exported_hits(folder / "export") and not unplaced_in(folder / "export")


def test_a_watermark_that_was_kept_but_never_committed_is_not_held_against_the_results(folder):
    with closing(SqliteFile(folder / "data/store0/control.sqlite")) as store:
        stored = store.load()
    last, result = msgspec.json.decode(stored[epoch_key(4)], type=Epoch), decode_result(stored[result_key(4)])
    still_open = {result_key(4): msgspec.msgpack.encode(replace(result, state="open", end_frame=None))}
    with_store(folder, map_writes([replace(last, end_frame=None)], None) | still_open)
    mark = msgspec.json.decode(stored[WATERMARK_KEY], type=Watermark)
    line = encode_line(replace(mark, frame=mark.frame + 5, captured=mark.frame + 5, beat=mark.beat + 1))
    for edge in "edge0", "edge1":
        (folder / "data" / edge / "watermark").write_bytes(line + b"\n")
    assert "agree with the stored records" in run(folder, "audit")


def test_hits_without_pixels_are_listed_until_their_pixels_have_come(folder, expected):
    whole = hits(1, [5000, 5001])
    with served(folder):
        save(folder, Records(Kind.ROWS, 1, whole.rows, whole.details), hits(1, [5001]))
        for _ in range(2):
            assert "Left out 1 hits whose pixels are not saved" in run(folder, "export")
        (listing,) = (folder / "export/without_pixels").iterdir()
        assert listing.read_text() == "run,frame,lattices\n1,5000,0\n"
        assert unplaced_in(folder / "export") == {"run_0001_from_5000": [5001]}
        save(folder, whole)
        assert "Left out" not in run(folder, "export")
    assert unplaced_in(folder / "export") == {"run_0001_from_5000": [5000, 5001]} and not listing.exists()


def test_no_list_of_a_data_set_outlives_the_event_numbers_in_it(folder, expected):
    stray = hits(1, [min(map(int, expected["hits"]))])  # The first hit is disputed, so all others move up.
    stray.rows["time_s"] = -1.2345
    killed_before_the_data_sets = (
        "import os, beamloop.adapters.export.run as it; from beamloop.cli.main import main; "
        "it.write_data_sets = lambda *_: os._exit(9); main(['export'])"
    )
    with served(folder):
        run(folder, "export", "--format=nxmx")
        listing = min(folder.glob("export/data_sets/*/hits.lst"))
        whole = listing.read_text().splitlines()
        save(folder, stray)
        assert subprocess.call([sys.executable, "-c", killed_before_the_data_sets], cwd=folder) == 9
        assert not listing.exists() and not list(listing.parent.glob("masters/*/*"))
        run(folder, "export", "--no-pixels")
    assert len(listing.read_text().splitlines()) == len(whole) - 1


def test_an_export_of_the_last_epoch_has_the_hits_that_may_yet_be_counted_in_it(folder):
    with served(folder):
        save(folder, hits(1, [5000]), hits(9, [0]))
        run(folder, "export", "--epoch", "0")
        assert not unplaced_in(folder / "export")
        assert "Wrote 1 hits that lie in no epoch" in run(folder, "export", "--epoch", "4")
    assert unplaced_in(folder / "export") == {"run_0001_from_5000": [5000]}


def export_and_reindex_the_first_epoch(folder):
    run(folder, "export", "--epoch", "0")
    accept_a_reindexing(folder)
    stored = [it.records for it in read_folder(folder / "data/edge0", [Kind.OUTCOMES])]
    with served(folder):
        save(folder, *(at_version_1(it) for it in stored))
    with_store(folder, {result_key(0): None})


def test_an_export_without_pixels_renews_the_cxi_file_beside_a_stream_that_it_renews(folder):
    export_and_reindex_the_first_epoch(folder)
    with h5py.File(path := folder / "export/epoch_0000.cxi", "r+") as file:
        file[PHOTON_ENERGY][:] = 1.0  # Stands for the energy of the older indexing.
    run(folder, "export", "--epoch", "0", "--no-pixels")
    with h5py.File(path) as file:
        assert file[PHOTON_ENERGY][0] > 1000


def test_an_export_of_one_epoch_renews_those_whose_receipts_were_deleted(folder):
    export_and_reindex_the_first_epoch(folder)
    shutil.rmtree(folder / "export/.progress")
    run(folder, "export", "--epoch", "2")
    assert json.loads((folder / "export/epoch_0000.json").read_text())["indexing"]["version"] == 1


@pytest.mark.parametrize("pixels", ["--pixels", "--no-pixels"])
def test_an_export_of_one_epoch_renews_those_that_the_folder_has_at_an_older_indexing(folder, pixels):
    export_and_reindex_the_first_epoch(folder)
    run(folder, "export", "--epoch", "2", pixels)
    assert dict(receipts_in(folder / "export"))["0000"].basis.pixels
    assert json.loads((folder / "export/epoch_0000.json").read_text())["indexing"]["version"] == 1


def test_a_failed_export_names_the_addresses_that_it_found_silent_and_calls_nothing_lost(folder):
    add_an_empty_edge_node(folder)
    shutil.rmtree(folder / "data/edge1")
    with (
        served(folder),
        pytest.raises(AssertionError, match=r"did not answer: edge1 at 127\.0\.0\.1:") as failure,
    ):
        run(folder, "export")
    assert "they are lost" not in str(failure.value)


def test_the_first_export_for_dials_gives_earlier_epochs_their_masters(folder):
    run(folder, "export", "--epoch", "0")
    run(folder, "export", "--epoch", "2", "--format", "nxmx")
    masters = {it.name for it in folder.glob("export/data_sets/*/masters/*/*")}
    assert masters == {"epoch_0000_master.h5", "epoch_0002_master.h5"}


@pytest.mark.parametrize("edited", [True, False])
def test_an_epochs_geometry_and_cell_are_kept_only_if_the_user_has_edited_them(folder, edited):
    run(folder, "export", "--epoch", "0")
    stream, texts = folder / "export/epoch_0000.stream", set()
    for path in map(stream.with_suffix, (".geom", ".cell")):
        path.write_text(text := (old := path.read_text()) + "; another\n")
        texts.add(text)
        if not edited:  # As an earlier export has written them.
            stream.write_text(stream.read_text().replace(old, text))
    run(folder, "export", "--epoch", "0")
    assert {it.read_text() for it in folder.glob("export/*_yours_*")} == (texts if edited else set())


def test_an_edited_geometry_of_another_epoch_enters_no_data_set(folder):
    run(folder, "export", "--epoch", "0")
    path = folder / "export/epoch_0000.geom"
    path.write_bytes(edited := "; corrigé\n".encode("cp1252") + path.read_bytes())
    run(folder, "export", "--epoch", "1")
    assert [it.read_bytes() for it in folder.glob("export/*_yours_*")] == [edited]
    assert not any(b"corrig" in it.read_bytes() for it in folder.glob("export/data_sets/*/*.geom"))


def test_an_export_goes_by_the_files_that_the_user_has_left(folder):
    run(folder, "export")
    out = folder / "export"
    for name in "epoch_0000.stream", ".progress/0000_000.json", "epoch_0002.cxi":
        (out / name).unlink()
    geometry = out / "epoch_0004.geom"
    geometry.write_text((text := geometry.read_text()).replace("127", "126"))
    run(folder, "export", "--no-pixels")
    with_pixels = dict(receipts_in(out))["0000"].basis.pixels, (out / "epoch_0002.cxi").exists()
    assert (*with_pixels, geometry.read_text() == text) == (True, False, True)
