"""What Prometheus and Grafana need in order to watch a cluster. The alerts follow from the list of conditions."""

import json
from pathlib import Path

from beamloop.api.conditions.catalogue import KINDS
from beamloop.config.api import names_loopback
from beamloop.config.cluster import Cluster

RULES_FILE = "beamloop-alerts.yml"

# Every API process reports the whole cluster, so each expression takes the highest of them.
_PLOTS = (
    (
        "Hit rate and yield",
        "percentunit",
        {"hit rate": "max(beamloop_result_hit_rate)", "yield": "max(beamloop_result_yield)"},
    ),
    (
        "Frames a second",
        "short",
        {
            "captured": "max(rate(beamloop_counted_frames_captured_total[15s]))",
            "saved": "sum(max by (node) (rate(beamloop_frames_saved_total{role='edge'}[15s])))",
            "hits": "max(rate(beamloop_counted_hits_total[15s]))",
            "indexed": "max(rate(beamloop_counted_indexed_total[15s]))",
        },
    ),
    (
        "Age of the results",
        "s",
        {"hit rate": "min(beamloop_result_age_seconds)", "yield": "min(beamloop_result_remote_age_seconds)"},
    ),
    ("Room on the disks", "bytes", {"{{node}}": "min by (node) (beamloop_disk_room_bytes)"}),
    ("Nodes that answer", "short", {"{{role}}": "sum by (role) (max by (node, role) (beamloop_node_up))"}),
    ("Batches that wait for the archive", "short", {"batches": "max(beamloop_backlog_batches)"}),
)


def _quoted(text: object) -> str:
    """YAML reads strings and lists as JSON writes them."""
    return json.dumps(text, ensure_ascii=False)


def alert_rules() -> str:
    """The API has already waited for each condition to hold still, so those rules fire at once."""
    rules = [
        _rule(
            "BeamloopUnreachable",
            'absent(up{job="beamloop"} == 1)',
            "5s",
            {"severity": "critical"},
            "No API process of beamloop answers",
            "Frames may still be saved, but nothing watches that. Start the control machines' nodes.",
        )
    ]
    for code, kind in KINDS.items():
        if kind.severity != "info":
            name = "Beamloop" + code.title().replace("_", "")
            expression = f'max by (code, severity) (beamloop_condition{{code="{code}"}}) == 1'
            labels = {"severity": str(kind.severity)}
            rules.append(_rule(name, expression, "0s", labels, kind.title, f"{kind.data} {kind.action}"))
    return "groups:\n- name: beamloop\n  interval: 1s\n  rules:\n" + "".join(rules)


def _rule(
    name: str, expression: str, wait: str, labels: dict[str, str], summary: str, description: str
) -> str:
    return (
        f"  - alert: {name}\n    expr: {_quoted(expression)}\n    for: {wait}\n    labels: {_quoted(labels)}\n"
        f"    annotations:\n      summary: {_quoted(summary)}\n      description: {_quoted(description)}\n"
    )


def prometheus_config(cluster: Cluster, credentials: Path | None) -> str:
    addresses = [node.address for node in cluster.nodes("api")]
    lines = [
        "# Run it with `prometheus --config.file=prometheus.yml`, or add its two sections to your own file.",
        f"rule_files: {_quoted([RULES_FILE])}",
        "scrape_configs:",
        "- job_name: beamloop",
        "  scrape_interval: 1s",
        f"  static_configs: {_quoted([{'targets': addresses}])}",
    ]
    if credentials:
        lines += [
            "  # Prometheus must be able to read the token. Each experiment writes a new one to this file.",
            f"  authorization: {_quoted({'credentials_file': str(credentials / 'view.token')})}",
        ]
    if credentials and not all(map(names_loopback, addresses)):
        lines += [
            "  scheme: https",
            f"  tls_config: {_quoted({'ca_file': str(credentials / 'authority.pem')})}",
        ]
    return "\n".join(lines) + "\n"


def grafana_dashboard() -> str:
    held = 'max by (code, severity) (beamloop_condition{severity!="info"}) == 1'
    panels = [
        _panel("state-timeline", "What is wrong", "short", {"{{code}} ({{severity}})": held}, (0, 0, 24))
    ]
    panels += [
        _panel("timeseries", *plot, (12 * (place % 2), 8 + 8 * (place // 2), 12))
        for place, plot in enumerate(_PLOTS)
    ]
    dashboard = {
        "uid": "beamloop",
        "title": "beamloop",
        "schemaVersion": 36,
        "refresh": "5s",
        "time": {"from": "now-1h", "to": "now"},
        "templating": {"list": [{"name": "source", "type": "datasource", "query": "prometheus"}]},
        "panels": [panel | {"id": number} for number, panel in enumerate(panels, 1)],
    }
    return json.dumps(dashboard, indent=2) + "\n"


def _panel(
    kind: str, title: str, unit: str, curves: dict[str, str], place: tuple[int, int, int]
) -> dict[str, object]:
    return {
        "type": kind,
        "title": title,
        "datasource": {"type": "prometheus", "uid": "${source}"},
        "gridPos": dict(zip("xyw", place, strict=True), h=8),
        "fieldConfig": {"defaults": {"unit": unit, "noValue": "nothing"}, "overrides": []},
        "targets": [
            {"refId": chr(ord("A") + number), "expr": expression, "legendFormat": legend}
            for number, (legend, expression) in enumerate(curves.items())
        ],
    }
