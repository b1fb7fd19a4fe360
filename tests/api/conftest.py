import pytest

import beamloop
from tests.api.support import Beamline


@pytest.fixture(autouse=True)
def _no_settings_from_the_shell(monkeypatch):
    for name in ("URL", "TOKEN", "CERTIFICATE"):
        monkeypatch.delenv(f"BEAMLOOP_{name}", raising=False)


@pytest.fixture
def beamline(tmp_path):
    with Beamline(tmp_path) as running:
        yield running.ready()


@pytest.fixture
def two_apis(tmp_path):
    with Beamline(tmp_path, apis=2) as running:
        yield running.ready()


@pytest.fixture
def client(beamline):
    with beamloop.connect(beamline.urls) as connected:
        yield connected
