"""slsReceiver's files are read port by port, and joined by the headers that lie beside their pixels."""

import h5py
import numpy as np
import pytest

from beamloop.adapters.files import open_frames
from beamloop.adapters.replay.setup import Request, prepare
from beamloop.errors import InputError
from beamloop.science.geometry import tiled_geometry
from tests.adapters.sls import CELL_15, Detector

PORT = 256, 1024
PAIR = np.dtype([("x", "<i4"), ("y", "<i4")])
NUMBERS = np.array([[1, 1], [2, 2], [3, 3]])


def pixels(index, port):
    return np.full(PORT, 1000 + 10 * index + port, np.uint16)


def write_port(path, port, records, planned):
    """`records` has each record's frame and lost packets, by its place. Their rows are not padded."""
    text = h5py.h5t.C_S1.copy()  # It ends at a zero byte, unlike numpy's.
    text.set_size(64)
    with h5py.File(path, "w") as file:
        file.create_dataset("data", (planned, *PORT), "u2", chunks=(1, *PORT), fillvalue=0xFFFF)
        masks = np.zeros((planned, 64), np.uint8)
        for name in "frame number", "timestamp", "packets caught", "detector specific 3", "detector type":
            file.create_dataset(name, (planned,), "u8")
        for place, (index, lost) in records.items():
            caught = ~np.isin(range(64), lost)
            masks[place, :8], file["data"][place] = (
                np.packbits(caught, bitorder="little"),
                pixels(index, port),
            )
            file["frame number"][place], file["detector type"][place] = 501 + index, 3
            if caught.any():
                file["timestamp"][place], file["packets caught"][place] = 100_000 * (index + 1), caught.sum()
                file["detector specific 3"][place] = CELL_15
        space = h5py.h5s.create_simple((planned,))
        dataset = h5py.h5d.create(file.id, b"packets caught bit mask", text, space)
        dataset.write(h5py.h5s.ALL, h5py.h5s.ALL, masks.view("S64").ravel(), text)


def recorded(folder, count, lost, across=1, down=2, per_file=100, **facts):
    """As slsReceiver 10 writes them. `lost` has packets by (frame, port), or None for a frame that was discarded."""
    n_listed = sum(lost.get((index, 0), ()) is not None for index in range(count))
    images = h5py.VirtualLayout((n_listed, down * PORT[0], across * PORT[1]), "u2")
    types = h5py.VirtualLayout((n_listed, across * down), "u8")
    for port, first in np.ndindex(across * down, -(-count // per_file)):
        name, start = f"run_d{port}_f{first}_0.h5", first * per_file
        records = {
            index - start: (index, own)
            for index in range(start, min(start + per_file, count))
            if (own := lost.get((index, port), ())) is not None
        }
        write_port(folder / name, port, records, per_file)
        if (length := min(per_file, n_listed - start)) > 0:
            top, left = port % down * PORT[0], port // down * PORT[1]
            area = np.s_[start : start + length, top : top + PORT[0], left : left + PORT[1]]
            images[area] = h5py.VirtualSource(name, "data", (length, *PORT))
            types[start : start + length, port] = h5py.VirtualSource(name, "detector type", (length,))
    facts = {"Geometry": np.array((across, down), PAIR), "Pixels": np.array(PORT[::-1], PAIR)} | facts
    with (
        h5py.File(folder / "run_virtual_0.h5", "w") as joined,
        h5py.File(folder / "run_master_0.h5", "w") as file,
    ):
        file.create_group("entry/instrument/detector").update({"Detector Type": "Jungfrau"} | facts)
        for name, layout in ("data", images), ("detector type", types):
            joined.create_virtual_dataset(name, layout)
            file[f"entry/data/{name}"] = h5py.ExternalLink("run_virtual_0.h5", name)
    return folder / "run_master_0.h5"


def geometry_for(across, down=2):
    return tiled_geometry((down * PORT[0], across * PORT[1]), 0.075, 100.0, 9000)


def expected(index, lost, across=1, down=2):
    ports = np.array([pixels(index, port) for port in range(across * down)])
    for port, own in enumerate(ports):
        packets = lost.get((index, port), ())
        own.reshape(64, -1)[slice(None) if packets is None else list(packets)] = 0xFFFF
    return np.hstack([np.vstack(column) for column in np.split(ports, across)])


def assert_holds(file, events, lost, **ports):
    assert file.events.tolist() == events
    for index, frame in zip(events, file.frames(), strict=True):
        assert np.array_equal(frame, expected(index, lost, **ports))


@pytest.mark.parametrize("name", ["run_master_0.h5", "run_virtual_0.h5"])
@pytest.mark.parametrize("across", [1, 2])
def test_the_rows_of_lost_packets_are_masked_though_the_file_is_not_padded(tmp_path, name, across):
    lost = {(1, 1): range(8, 24), (2, 0): [0, 63]}
    recorded(tmp_path, 3, lost, across)
    file = open_frames(tmp_path / name, geometry_for(across))
    assert_holds(file, [0, 1, 2], lost, across=across)
    assert "2 frames lack packets" in file.notes[0]


@pytest.mark.parametrize("has_geometry", [False, True])
def test_modules_that_lie_side_by_side_are_stacked_unless_the_geometry_is_so_wide(tmp_path, has_geometry):
    master = recorded(tmp_path, 2, lost := {(1, 2): [5]}, across=2)
    assert_holds(open_frames(master, geometry_for(1, 4) if has_geometry else None), [0, 1], lost, down=4)


def test_frames_of_which_no_packet_came_are_left_out(tmp_path):
    lost = {(index, port): range(64) for index in (1, 2) for port in (0, 1)}
    file = open_frames(recorded(tmp_path, 4, lost), None)
    assert_holds(file, [0, 3], lost)
    assert "2 frames are left out" in file.notes[0]


def test_empty_records_beyond_the_detectors_last_frame_are_not_called_lost(tmp_path):
    lost = {(index, port): range(64) for index in (2, 3) for port in (0, 1)}
    file = open_frames(recorded(tmp_path, 4, lost), None)
    assert_holds(file, [0, 1], lost)
    assert not file.notes


def test_a_last_file_that_is_longer_than_the_master_expects_is_read(tmp_path):
    assert_holds(open_frames(recorded(tmp_path, 5, {}, per_file=3), None), [0, 1, 2, 3, 4], {})


def test_the_frames_beyond_the_masters_end_are_read_if_the_first_port_discarded_some(tmp_path):
    lost = {(1, 0): None, (2, 0): None}
    assert_holds(open_frames(recorded(tmp_path, 4, lost, per_file=3), None), [0, 1, 2, 3], lost)


@pytest.mark.parametrize("across", [1, 2])
def test_the_other_ports_are_read_if_the_first_caught_nothing(tmp_path, across):
    lost = {(index, 0): None for index in range(4)}
    file = open_frames(recorded(tmp_path, 4, lost, across, per_file=3), geometry_for(across))
    assert_holds(file, [0, 1, 2, 3], lost, across=across)


def test_rows_that_were_not_read_out_are_not_taken_for_lost_packets(tmp_path):
    unread = {(0, 0): range(48), (0, 1): range(16, 64)}
    file = open_frames(recorded(tmp_path, 1, unread, **{"Number of Rows": 128}), None)
    assert_holds(file, [0], unread)
    [note] = file.notes
    assert "readnrows" in note


def test_a_port_without_files_is_refused_or_masked(tmp_path):
    master = recorded(tmp_path, 1, {})
    (tmp_path / "run_d1_f0_0.h5").unlink()
    with pytest.raises(InputError, match="no files of port 1"):
        open_frames(master, None)
    assert_holds(open_frames(master, None, skip_absent=True), [0], {(0, 1): None})


def test_one_ports_own_file_is_read(tmp_path):
    recorded(tmp_path, 2, lost := {(1, 0): [3]})
    assert_holds(open_frames(tmp_path / "run_d0_f0_0.h5", None), [0, 1], lost, down=1)


def test_a_region_of_interest_is_refused_though_it_has_the_shape_of_whole_ports(tmp_path):
    with pytest.raises(InputError, match="ROI"):
        open_frames(recorded(tmp_path, 1, {}, Geometry=np.array((1, 4), PAIR)), None)


def written_whole(folder, changes, suffix="", shape=(1024, 1024)):
    """A master that holds both ports' pixels and headers itself, and no record of single packets."""
    fields = {"frame number": NUMBERS, "timestamp": 100_000 * NUMBERS, "packets caught": 128}
    fields |= {"detector type": 3, "detector specific 3": CELL_15} | changes
    with h5py.File(path := folder / "run_master_0.h5", "a") as file:
        file[f"entry/data/data{suffix}"] = np.full((3, *shape), 3000, np.uint16) + np.uint16(
            [[[0]], [[1]], [[2]]]
        )
        for name, values in fields.items():
            file[f"entry/data/{name}{suffix}"] = np.broadcast_to(values, (3, 2)).astype(np.uint64)
    return path


def test_several_regions_of_interest_do_not_pass_for_later_shots(tmp_path):
    written_whole(tmp_path, {}, "_0")
    with pytest.raises(InputError, match="ROI"):
        open_frames(written_whole(tmp_path, {}, "_1"), None)


def test_a_cropped_image_is_refused(tmp_path):
    with pytest.raises(InputError, match="ROI"):
        open_frames(written_whole(tmp_path, {}, shape=(600, 1024)), None)


@pytest.mark.parametrize(("field", "step"), [("frame number", 1), ("timestamp", 100_000)])
def test_ports_that_mean_different_shots_by_one_number_are_refused(tmp_path, field, step):
    with pytest.raises(InputError, match="numbers its frames differently"):
        open_frames(written_whole(tmp_path, {field: step * np.array([[1, 1], [2, 3], [3, 4]])}), None)


def test_an_image_of_two_shots_is_taken_apart(tmp_path):
    numbers = np.array([[1, 1], [2, 3], [3, 4]])
    file = open_frames(
        written_whole(tmp_path, {"frame number": numbers, "timestamp": 100_000 * numbers}), None
    )
    halves = [frame[[0, -1], 0].tolist() for frame in file.frames()]
    assert halves == [[3000, 3000], [3001, 0xFFFF], [3002, 3001], [0xFFFF, 3002]]


def test_a_port_that_lacks_packets_is_masked_whole_if_nothing_says_which(tmp_path):
    file = open_frames(
        written_whole(tmp_path, {"packets caught": [[128, 128], [128, 127], [128, 128]]}), None
    )
    assert [(frame == 0xFFFF).mean() for frame in file.frames()] == [0, 0.5, 0]


def test_the_gain_mode_is_read_from_ports_that_caught_something(tmp_path):
    caught = np.array([[1, 1], [1, 0], [1, 1]])
    changes = {"packets caught": 128 * caught, "detector specific 3": (CELL_15 | 1) * caught}
    file = open_frames(written_whole(tmp_path, changes), None)
    assert file.settings == {CELL_15 | 1}
    assert file.storage_cells == {15}
    assert file.high_gain.tolist() == [1, 1, 1]


@pytest.mark.parametrize("kind", [1, 3])
def test_only_a_jungfraus_words_are_known_to_be_raw(tmp_path, kind):
    file = open_frames(written_whole(tmp_path, {"detector type": kind}), None)
    assert bool(file.sign_of_stages) == (kind == 3)


def test_the_option_that_a_refusal_names_reads_corrected_frames(tmp_path):
    path = written_whole(tmp_path, {})
    with h5py.File(path, "a") as file:
        del file["entry/data/detector specific 3"]
    (geometry := tmp_path / "a.geom").write_text(tiled_geometry((1024, 1024), 0.075, 100.0, 9000.0).text())
    with pytest.raises(InputError, match="--ignore-field 'detector type' "):
        prepare(Request([path], None, geometry), tmp_path)
    _, [file] = prepare(Request([path], None, geometry, ignored_fields=("detector type",)), tmp_path)
    assert len(file) == 3


def test_a_raw_master_of_version_10_says_how_many_rows_were_read(tmp_path):
    unread = {(0, port): range(16, 64) if port % 2 else range(48) for port in range(4)}
    frames = np.ones((1, *Detector().shape), np.uint16)
    [note] = open_frames(
        Detector().write(tmp_path, "run", frames, unread, **{"Number of Rows": 128}), None
    ).notes
    assert "Only 128 rows" in note


def test_the_position_that_a_raw_record_without_packets_gives_is_not_taken_for_damage(tmp_path):
    master = Detector().write(
        tmp_path, "run", np.ones((2, *Detector().shape), np.uint16), {(0, 3): range(64)}
    )
    with (tmp_path / "run_d3_f0_0.raw").open("r+b") as file:
        file.seek(34)
        file.write(bytes(2))  # The receiver gives both of a module's ports the same row.
    assert [(frame == 0xFFFF).mean() for frame in open_frames(master, None).frames()] == [0.25, 0]
