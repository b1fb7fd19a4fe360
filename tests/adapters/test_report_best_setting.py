"""The shift report names the setting that the ledger named last."""

from msgspec.structs import replace

from beamloop.adapters.export.tables import write_report
from beamloop.model.results import Coverage
from tests.api.support import make_result


def test_the_best_setting_is_named_although_the_last_epoch_has_no_frames(tmp_path):
    parked = make_result(epoch=2, best_epoch=0)
    parked = replace(parked, edge=replace(parked.edge, coverage=Coverage(0, 0, None)))
    write_report([make_result(), parked], 100.0, tmp_path / "report.html")
    assert "The best setting is that of epoch 0" in (tmp_path / "report.html").read_text()
