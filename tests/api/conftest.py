import shutil
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

import beamloop
from tests.api.hutch import Hutch
from tests.api.support import Beamline, demo_process, free_address, read_until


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
def hutch(tmp_path):
    with Hutch(tmp_path) as running:
        running.ready()
        with beamloop.connect(running.urls) as viewer:
            next(viewer.follow())
        yield running


@pytest.fixture
def client(beamline):
    with beamloop.connect(beamline.urls) as connected:
        yield connected


@pytest.fixture
def secure(tmp_path, monkeypatch):
    """An API that takes its address for one that other machines can reach."""
    monkeypatch.setattr("beamloop.api.node.is_loopback", lambda _: False)
    with Beamline(tmp_path, secure=True) as running:
        yield running.ready()


@pytest.fixture(scope="module")
def demo_url(tmp_path_factory):
    address = free_address()
    with demo_process(
        tmp_path_factory.mktemp("demo"), address.split(":")[1], "--no-tour", roomy=True
    ) as demo:
        read_until(demo, "yield")
        yield f"http://{address}"


@pytest.fixture
def page():
    """A page of the system's Chromium. A script error, or a request to any other machine, fails the test."""
    if not (chromium := shutil.which("chromium") or shutil.which("chromium-browser")):
        pytest.skip("chromium is not installed")
    expect.set_options(timeout=60_000)
    faults = []
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=chromium) as browser:
        opened = browser.new_context(
            viewport={"width": 1600, "height": 900}, ignore_https_errors=True
        ).new_page()
        opened.set_default_timeout(60_000)
        opened.on("pageerror", lambda error: faults.append(error))
        opened.on(
            "request", lambda it: urlsplit(it.url).hostname in (None, "127.0.0.1") or faults.append(it.url)
        )
        yield opened
    assert not faults
