"""`beamloop deploy`. benchmarks/viewing/alerts.py runs its rules in a real Prometheus."""

import json
import re
import shlex
import subprocess
import sys

import pytest
from prometheus_client import generate_latest

from beamloop.api.conditions.catalogue import KINDS
from beamloop.api.conditions.counts import Totals
from beamloop.api.documents import NodeReport
from beamloop.api.metrics import _Scrape
from beamloop.cli.main import main
from tests.api.support import make_result


def run(*arguments):
    with pytest.raises(SystemExit) as ended:
        main(list(map(str, arguments)))
    return ended.value.code


@pytest.fixture
def site(tmp_path):
    folder = tmp_path / "beam time"
    assert run("init", folder, "--edge=127.0.0.2", "--edge=127.0.0.3", "--control=ctl.example") == 0
    assert run("deploy", folder / "cluster.toml", "--out", folder / "deploy") == 0
    return folder


def test_the_service_runs_this_installation_and_may_write_its_tokens_and_data(site):
    lines = (site / "deploy/beamloop.service").read_text().splitlines()
    unit = {key: shlex.split(value) for key, value in (it.split("=", 1) for it in lines if "=" in it)}
    assert unit["ExecStart"] == [sys.executable, "-m", "beamloop", "up", str(site / "cluster.toml")]
    assert unit["ReadWritePaths"] == [f"-{site / 'credentials'}", f"-{site / 'data'}"]
    for path in (site / "deploy").iterdir():
        assert not re.search("@[A-Z]+@", path.read_text())
        if path.suffix == ".sbatch":
            subprocess.run(["bash", "-n", path], check=True)
    assert run("deploy", site / "cluster.toml", "--out", site / "deploy") == 1


def test_the_rules_and_the_dashboard_ask_only_for_what_is_served_and_miss_no_condition(site):
    gauges = dict.fromkeys(("frames_saved_total", "disk_room_bytes", "backlog_batches"), 1.0)
    scrape = _Scrape([NodeReport("edge0", "edge", "ready", gauges)], make_result(), totals=Totals().counts)
    served = generate_latest(scrape).decode()
    rules, dashboard = (
        (site / "deploy" / name).read_text() for name in ("beamloop-alerts.yml", "grafana-dashboard.json")
    )
    assert json.loads(dashboard)["panels"]
    assert set(re.findall(r"beamloop_\w+", rules + dashboard)) <= set(
        re.findall(r"^\w+", served, re.MULTILINE)
    )
    alerted = set(re.findall(r'code=\\"(\w+)', rules))
    assert alerted == {code for code, kind in KINDS.items() if kind.severity != "info"}
    assert all(f'beamloop_condition{{code="{code}"' in served for code in alerted)
    config = (site / "deploy/prometheus.yml").read_text()
    assert all(words in config for words in ("ctl.example:8750", "scheme: https", "credentials/view.token"))


def test_one_process_that_is_killed_for_memory_does_not_stop_the_service(site):
    assert "OOMPolicy=continue" in (site / "deploy/beamloop.service").read_text().splitlines()


def test_words_that_are_added_to_the_pvs_command_reach_it(site, monkeypatch):
    monkeypatch.setattr(sys, "executable", "/bin/echo")
    assert run("deploy", site / "cluster.toml", "--out", site / "again") == 0
    (line,) = re.findall("^ExecStart=(.*)", (site / "again/beamloop-pv.service").read_text(), re.MULTILINE)
    command = [*shlex.split(line.replace("$$", "$")), "--interface", "127.0.0.2"]
    assert subprocess.check_output(command, text=True).endswith(" --interface 127.0.0.2\n")
