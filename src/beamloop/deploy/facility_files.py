"""The files that systemd, Slurm, Prometheus and Grafana need, filled in for one cluster and this installation."""

import getpass
import shlex
import sys
from importlib.resources import files
from pathlib import Path

from beamloop.config.cluster import Cluster
from beamloop.deploy import monitoring
from beamloop.net.access import credentials_of


def facility_files(cluster: Cluster, cluster_file: Path) -> dict[str, str]:
    """The text of each, by its name."""
    credentials = found.folder.resolve() if (found := credentials_of(cluster)) else None
    beamloop = [sys.executable, "-m", "beamloop"]
    pv = [*beamloop, "pv", "--url", ",".join(node.address for node in cluster.nodes("api"))]
    if credentials:
        # The token is read at each start, since every experiment has a new one.
        token, certificate = (
            shlex.quote(str(credentials / name)) for name in ("view.token", "authority.pem")
        )
        pv = [
            "/bin/sh",
            "-c",
            f'BEAMLOOP_TOKEN=$(cat {token}) BEAMLOOP_CERTIFICATE={certificate} exec {shlex.join(pv)} "$@"',
            "sh",  # The shell's own name. Words that are added after it reach the command.
        ]
    writable = [f"-{folder}" for folder in (credentials, cluster.path(cluster.data).resolve()) if folder]
    values = {
        "@USER@": getpass.getuser(),
        "@UP@": _unit_words([*beamloop, "up", str(cluster_file.resolve())]).replace("$", "$$"),
        "@PV@": _unit_words(pv).replace("$", "$$"),
        "@WRITABLE@": _unit_words(writable),
        "@BIN@": shlex.quote(str(Path(sys.executable).parent)),
    }
    texts = {}
    for template in (files("beamloop.deploy") / "templates").iterdir():
        texts[template.name] = template.read_text("utf-8")
        for name, value in values.items():
            texts[template.name] = texts[template.name].replace(name, value)
    return dict(sorted(texts.items())) | {
        "prometheus.yml": monitoring.prometheus_config(cluster, credentials),
        monitoring.RULES_FILE: monitoring.alert_rules(),
        "grafana-dashboard.json": monitoring.grafana_dashboard(),
    }


def _unit_words(words: list[str]) -> str:
    """As systemd reads a list of words."""
    escaped = (word.replace("\\", "\\\\").replace('"', '\\"').replace("%", "%%") for word in words)
    return " ".join(f'"{word}"' for word in escaped)
