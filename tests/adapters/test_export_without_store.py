"""The disk of a stopped experiment's only store node has been replaced. On real processes."""

import shutil
from contextlib import nullcontext

import pytest

from tests.adapters.test_export_whole import served
from tests.releases.test_opening import RELEASES, expected, exported_hits, folder, run  # noqa: F401

pytestmark = [
    pytest.mark.system,
    pytest.mark.parametrize("folder", [it for it in RELEASES if "0.3.0" in it.name], indirect=True),
]
# ruff: noqa: F811


@pytest.mark.parametrize("reading", [nullcontext, served])
def test_the_epochs_come_from_the_witness(folder, expected, reading):
    shutil.rmtree(folder / "data/store0")
    with reading(folder):
        run(folder, "export")
    assert exported_hits(folder / "export") == expected["hits"]
