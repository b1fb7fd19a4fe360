import json

import numpy as np
import pytest

from beamloop.cli.main import main

# A loaded machine may be slow, so this drill sets no deadlines and gives lanes all the time they need.
SMALL = """
seed = 5
duration_s = 6
drain_s = 120
detector = { rate_hz = 300, adu_per_photon = 30, pedestal_adu = [1000, 40], read_noise_adu = 4, resend_window_s = 120 }
nodes = { edge = 2, remote = 1, archive = 0 }
traffic = { duplicate_prob = 0.05, torn_prob = 0.02, late_prob = 0.05, late_max_s = 0.5 }
sample = { hit_prob = 0.1 }
viewers = { subscribers = 2, slow_readers = 1, pollers = 1 }
checks = { min_fresh_share = 0 }
setting = [{ id = "on", at_s = 1, knob = "jet_um", value = 5, lose_reply = true, truth = { hit_prob = 0.6 } }]
command = [
  { at_s = 2, kind = "outdated", base = "S0", knob = "jet_um", value = -20, outcome = "rejected" },
  { at_s = 2, kind = "retry", of = "on", outcome = "original_reply" },
]
"""


@pytest.mark.quick  # So that `make test` has one run from the detector to the verdict.
@pytest.mark.system
def test_a_drill_on_real_processes_writes_a_record_that_agrees_with_itself(tmp_path, capsys):
    (tmp_path / "small.toml").write_text(SMALL)
    with pytest.raises(SystemExit):
        main(["drill", str(tmp_path / "small.toml"), "--out", str(out := tmp_path / "out")])
    checks = json.loads((out / "report.json").read_text())["checks"]
    timed = ("Transitions take in", "Promise 4: a result is fresh")
    assert [
        check for check in checks if check["status"] == "failed" and not check["name"].startswith(timed)
    ] == []
    assert {check["status"] for check in checks if check["name"].startswith("Sampled")} == {"passed"}
    truth, saved = np.load(out / "truth.npy"), np.load(out / "saved.npy")
    assert len(truth) == 1800 and (truth["acked_t"] > truth["t"]).all()
    assert np.array_equal(saved["frame"], truth["frame"]) and (saved["copies"] == 2).all()
    assert np.array_equal(saved["hit"], saved["outcome"] > 0)
    for result in json.loads((out / "final.json").read_text()):
        inside = (result["first_frame"] <= saved["frame"]) & (saved["frame"] < (result["end_frame"] or 0))
        assert saved["counted"][inside & (saved["run"] == result["run"])].sum() == result["edge"]["hits"]
    assert "report.html" in capsys.readouterr().out
