"""`python -m audit` is run by hand, so nothing else would notice if a change of the product left it behind."""

import asyncio
import re
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from audit import check_commands, check_storage, formats, planted, planted_in_plans
from audit.changes import Changes
from audit.report import CHECKS
from tests.control.stores import needs_etcd


def test_each_check_has_a_planted_breach():
    assert {*planted.PLANTS, *planted.VARIANTS, *planted_in_plans.CHECKS} == set(CHECKS)


@pytest.mark.parametrize("state", ["retired", "joining"])
def test_a_node_is_started_only_once_cluster_add_has_listed_it(state):
    session = Mock(**{"cluster.enlist.return_value": []})
    session.clients.get = lambda _: asyncio.sleep(0, [{"name": "edge3", "state": state}])
    changes = Changes(None, session)
    changes._insist = lambda *_: asyncio.sleep(2.2, False)
    asyncio.run(changes.play("0:add:edge3"))
    assert session.faults.switch_on.called == (state == "joining")


@pytest.mark.parametrize(
    ("how", "later", "breach"),
    [
        ("cancel+api", [(3, None)], False),
        ("cancel+api", [(1.5, None)], True),
        ("cancel+api", [(3, None), (4, None)], True),
        ("cancel+api", [(3, {"jet_um": 1})], True),
        ("turn+api", [(3, None)], True),
    ],
)
def test_a_tunes_move_may_be_halted_once_and_only_for_its_end(how, later, breach):
    command = {"id": "try-tune-0-1", "epoch": 0, "set": {"jet_um": 1}}
    decision = {"command": command, "reply": {"status": "accepted", "order": 1}, "state": "failed"}
    record = {"decisions": {command["id"]: decision}, "final": [], "restarts": [], "readings": []}
    record["told"] = [{"t": t, "id": command["id"], "targets": it} for t, it in [(1, command["set"]), *later]]
    record["tunes"] = [{"how": how, "request": {"id": "tune-0"}, "struck_t": 2}]
    assert any(check_commands.moves_happen_once_and_in_order(record)) == breach
    decision["state"] = "settled"
    assert any(check_commands.moves_happen_once_and_in_order(record))


@pytest.mark.system
@needs_etcd
def test_a_short_run_is_judged_by_every_check(tmp_path):
    """Many checks rest on times, and need idle cores. Those of what is stored must hold on a busy machine too."""
    options = "--store", "etcd", "--plan", "1:kill:worker1:0.1", "--seconds", "2", "--rate-hz", "200"
    done = subprocess.run(
        [sys.executable, "-m", "audit", *options, "--scratch", tmp_path],
        cwd=Path(__file__).parents[1],
        capture_output=True,
        text=True,
    )
    verdicts = {name: word for word, name in re.findall(r"^(ok|BREACH) +(\w+)", done.stdout, re.MULTILINE)}
    assert list(verdicts) == [check.__name__ for check in CHECKS], done.stdout + done.stderr
    for check in (
        check_storage.acknowledged_frames_are_held_twice,
        check_storage.nothing_is_invented,
        formats.the_store_names_its_format,
    ):
        assert verdicts[check.__name__] == "ok", done.stdout
