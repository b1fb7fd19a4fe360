import gc

import msgspec
import pytest

from beamloop.errors import InputError
from beamloop.sim.scenario import Scenario, parse_scenario, read_scenario


def test_the_defaults_make_a_drill_with_one_setting():
    scenario = parse_scenario("")
    gc.collect()  # The collector is where msgspec crashes on some annotations.
    assert [setting.id for setting in scenario.setting] == ["S0"]
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(scenario), type=Scenario) == scenario


def test_truth_overrides_last_until_overridden_again(shared):
    samples = read_scenario(shared / "scenarios/three-failures.toml").samples()
    assert [sample.hit_prob for sample in samples] == [0.02, 0.6, 0.3, 0.04, 0.08, 0.08, 0.08, 0.08]
    assert [sample.index_ok for sample in samples[5:]] == [(0.7, 0.5), (0.35, 0.25), (0.35, 0.25)]


def test_a_train_sets_the_mean_rate():
    assert parse_scenario("detector.train = { hz = 10, frames = 352 }").detector.rate_hz == 3520


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ("[sample]\nhit_rate = 0.1", "hit_rate"),
        ("[sample]\nhit_prob = 1.5", "hit_prob"),
        ("duration_s = nan", "duration_s"),
        ("[sample]\nspace_group = 'P99'", "P99"),
        ("[sample]\nsecond_cell_frac = 0.2", "second_cell"),
        ("[[setting]]\nknob = 'jet_um'\nvalue = 1\ntruth = { hits = 1 }", "hits"),
        ("[[setting]]\nknob = 'jet_um'", "needs a number"),
        ("[[command]]\nbase = 'S9'", "S9"),
        ("[[fault]]\ntarget = 'edge:7'", "edge:7"),
        ("[[fault]]\ntarget = 'role:boss'", "role:boss"),
        ("[traffic]\nlane_weights = [1, 2, 3]", "needs 2 weights"),
        ("[detector]\nmodules = [3, 1]", "must divide"),
        ("seed = ", "line 1|end of document"),
    ],
)
def test_a_mistake_is_named(text, named):
    with pytest.raises(InputError, match=named):
        parse_scenario(text)


def test_a_file_from_a_windows_editor_reads_the_same(tmp_path):
    (path := tmp_path / "drill.toml").write_bytes(b"\xef\xbb\xbfseed = 3\r\n[nodes]\r\nedge = 3\r\n")
    assert read_scenario(path) == parse_scenario("seed = 3\nnodes.edge = 3")
    with pytest.raises(InputError, match="Cannot read"):
        read_scenario(tmp_path / "absent.toml")
    path.write_text("\n")
    with pytest.raises(InputError, match="is empty"):
        read_scenario(path)
