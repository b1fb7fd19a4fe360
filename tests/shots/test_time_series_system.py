"""Sixteen delays that are binned afterwards give files on one scale, whose differences are the simulator's."""

import json
import shutil

import numpy as np
import pytest

from beamloop.adapters.export.time_series import Grouping, merge_groups
from beamloop.errors import InputError
from tests.shots.time_series import BINS, CHANGES, DELAYS, compared_with_truth, take_series, time_series_rig

pytestmark = pytest.mark.system

DATA_SET = "export/data_sets/0000_sample"


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with time_series_rig(tmp_path_factory.mktemp("series")) as rig:
        rig.result = take_series(rig, 1500)
        rig.table = rig.client.frames()
        rig.listed = [json.loads(line) for line in rig.run("datasets", "--json").splitlines()]
        rig.run("export")
        rig.run("merge", DATA_SET, "--by", "delay_ps", "--bins", BINS, "--dark", "off")
    return rig


def test_the_list_of_data_sets_has_a_row_for_each_tag_under_the_name_of_its_folder(rig):
    rows = [(it["name"], it["tag"], it["frames"], it["indexed"]) for it in rig.listed]
    assert rows == [("0000_sample", it.name, it.included, it.indexed) for it in rig.result.tags]


def test_each_delay_differs_from_the_pooled_dark_as_the_truth_does(rig):
    correlations, scales = compared_with_truth(rig, rig.folder / "merged")
    clear = np.flatnonzero(CHANGES > 0.15)
    assert (
        np.array_equal(correlations[clear].argmax(axis=1), clear) and (correlations[clear, clear] > 0.4).all()
    )
    limits = np.minimum(0.02 + CHANGES / 6, np.where(CHANGES < 0.42, 0.05, 0.08))
    assert (np.abs(scales - 1) < limits).all()
    dark, *groups = json.loads((rig.folder / "merged/groups.json").read_text())
    assert [round(it["mean"]) for it in groups] == [*range(DELAYS)] and dark["tags"] == ["off"]
    assert not groups[0]["difference"]["has_signal"] and groups[-1]["difference"]["has_signal"]


@pytest.mark.xfail(
    reason="N3040: a change of the few strongest reflections passes for one of scale", strict=True
)
def test_every_scale_is_within_five_percent(rig):
    assert (np.abs(compared_with_truth(rig, rig.folder / "merged")[1] - 1) < 0.05).all()


def test_other_bins_take_only_their_own_crystals_and_say_how_many_are_left(rig):
    merged = merge_groups([rig.folder / DATA_SET] * 2, Grouping("delay_ps", "-0.5,1.5,3.5", "off"), "", print)
    assert [it.name for it in merged.groups] == ["dark", "delay_ps_0.5", "delay_ps_2.5"]
    groups = np.where(rig.table["tag"] == "off", 0, 1 + np.searchsorted([1.5, 3.5], rig.table["delay_ps"]))
    found = [*(it.quality.crystals + it.quality.rejected for it in merged.groups), merged.unplaced]
    assert found == np.bincount(groups, rig.table["n_crystals"]).tolist()


@pytest.mark.parametrize(
    ("grouping", "words"),
    [
        (Grouping("delay_ps"), "Say which of the tags off, on is dark"),
        (Grouping("dealy_ps", dark="off"), "No crystal has a dealy_ps"),
        (Grouping("delay_ps", dark="of"), "No crystal fits"),
        (Grouping("delay_ps", "3,1", "off"), "gives no bins"),
        (Grouping("delay_ps", "300", "off"), "There may be 250"),
    ],
)
def test_a_grouping_that_cannot_be_meant_is_refused(rig, grouping, words):
    with pytest.raises(InputError, match=words):
        merge_groups([rig.folder / DATA_SET], grouping, "", print)


def test_data_sets_of_another_setting_are_not_pooled(rig):
    other = shutil.copytree(first := rig.folder / DATA_SET, first.with_name("0002_sample"))
    facts = json.loads((other / "data_set.json").read_text())
    (other / "data_set.json").write_text(json.dumps(facts | {"knobs": {"pump_uj": 3.0}}))
    with pytest.raises(InputError, match="differ in their pump_uj"):
        merge_groups([first, other], Grouping("delay_ps", dark="off"), "", print)


def as_steps(rig, name, *steps):
    """The crystals as one data set for each of `steps`, which are its knobs and the lowest and highest delay."""
    first = rig.folder / DATA_SET
    facts, hits = (
        json.loads((first / "data_set.json").read_text()),
        (first / "hits.lst").read_text().splitlines(),
    )
    delays, folders = rig.table["delay_ps"][rig.table["hit"]], []
    for number, (knobs, low, high) in enumerate(steps):
        folders.append(folder := shutil.copytree(first, first.with_name(f"{name}_{number}")))
        (folder / "epoch.cxi").hardlink_to(first.parents[1] / "epoch_0000.cxi")
        events = [int(it.split("//")[1]) for it in hits]
        (folder / "hits.lst").write_text(
            "".join(f"epoch.cxi //{it}\n" for it in events if low < delays[it] < high)
        )
        tolerances = dict.fromkeys(knobs, 0.01)
        (folder / "data_set.json").write_text(json.dumps(facts | {"knobs": knobs, "tolerances": tolerances}))
    return folders


@pytest.mark.parametrize("knob", ["pump_delay_ps", "offset"])
def test_readings_within_their_tolerance_are_one_setting_whatever_the_knob_is_called(rig, knob):
    readings = (0.002, 1.002), (0.0, 1.0), (9.997, 0.999), (10.001, 1.0)
    steps = [({knob: it, "pump_uj": uj}, n - 0.5, n + 0.5) for n, (it, uj) in enumerate(readings)]
    merged = merge_groups(as_steps(rig, knob, *steps), Grouping(knob, dark=f"{knob}=0"), "", print)
    assert [it.name for it in merged.groups] == ["dark", f"{knob}_9.999"] and not merged.unplaced


def test_a_value_that_is_named_like_a_knob_is_binned_without_that_knobs_tolerance(rig):
    folders = as_steps(rig, "namesake", ({"delay_ps": 0.0}, -0.5, 1.5))
    facts = json.loads((path := folders[0] / "data_set.json").read_text())
    path.write_text(json.dumps(facts | {"tolerances": {"delay_ps": 0.3}}))
    merged = merge_groups(folders, Grouping("delay_ps", "-1,0,1,2", "off"), "", print)
    lit = (rig.table["tag"] == "on") & (rig.table["delay_ps"] < 1.5)
    bins = np.searchsorted([0, 1], rig.table["delay_ps"][lit])
    found = [it.quality.crystals + it.quality.rejected for it in merged.groups[1:]]
    assert found == np.bincount(bins, rig.table["n_crystals"][lit]).tolist()


def test_a_stepped_stage_is_binned_by_the_measured_delay_only_if_that_follows_it(rig):
    grouping, stage = Grouping("delay_ps", "-0.5:3.5:4", "off"), "pump_delay_ps"
    steps = as_steps(rig, "stepped", ({stage: 0.5}, -0.5, 1.5), ({stage: 2.5}, 1.5, 3.5))
    assert len(merge_groups(steps, grouping, "", print).groups) == 5
    steps = as_steps(rig, "jitter", ({stage: 0.0}, -0.5, 0.5), ({stage: 5.0}, -0.5, 0.5))
    with pytest.raises(InputError, match="delay_ps does not follow it"):
        merge_groups(steps, grouping, "", print)


@pytest.mark.parametrize(
    ("stage", "step"), [("pump_delay_ps", 50.0), ("pump_delay_ns", 0.05), ("pump_delay", 2.0)]
)
def test_a_jitter_that_drifts_is_not_taken_for_the_whole_delay(rig, stage, step):
    steps = as_steps(rig, f"drift_{stage}", ({stage: 0.0}, -0.5, 1.5), ({stage: step}, 1.5, 3.5))
    with pytest.raises(InputError, match=f"differ in their {stage}"):
        merge_groups(steps, Grouping("delay_ps", "-0.5:3.5:4", "off"), "", print)
