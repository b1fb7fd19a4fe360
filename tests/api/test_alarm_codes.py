"""An alarm's code decides its condition, whatever its words are."""

import ast
import re
from pathlib import Path

import msgspec
import pytest

import beamloop
from beamloop.api.conditions.catalogue import KINDS
from beamloop.api.conditions.meanings import OF_ALARM, OF_WARNING
from beamloop.api.documents import NodeReport
from beamloop.control.agent.counter.hidden_lag import LAGS
from beamloop.control.agent.counter.leaps import FALLEN
from beamloop.model.alarms import Alarm, Code, WarningKind, kind_of
from beamloop.model.received_alarms import received_alarms
from beamloop.net.health import Health
from beamloop.science.screening.screening import Finding, warnings_for
from tests.api.situations import situation_of
from tests.api.support import make_result

SOURCE = Path(beamloop.__file__).parent
WARNING_FILES = [
    *(SOURCE / "ledger/publishing").glob("*.py"),
    *(it for it in (SOURCE / "control/agent").rglob("*.py") if it.name != "paths.py"),  # That has an alarm.
    *(
        SOURCE / name
        for name in ("advice/wording.py", "science/screening/screening.py", "adapters/sls/troubles.py")
    ),
]


def test_each_code_and_each_kind_has_a_condition():
    assert (set(OF_ALARM), set(OF_WARNING)) == (set(Code), set(WarningKind))
    assert {*OF_ALARM.values(), *OF_WARNING.values()} - {None} <= KINDS.keys()


@pytest.mark.parametrize("code", Code)
def test_the_code_decides_and_the_words_do_not(code):
    sent = msgspec.msgpack.encode(Health().raising(Alarm(code, "lost: These words are another alarm's.")))
    health = msgspec.msgpack.decode(sent, type=Health)
    node = NodeReport("n", "ledger", "ready", alarms=health.alarms, alarm_codes=health.alarm_codes)
    (condition,) = situation_of([node], saved_share=0.5).conditions
    assert (condition.code, condition.details) == (OF_ALARM[code], (f"n: {health.alarms[0]}",))


def test_no_node_raises_an_alarm_without_a_code():
    for path in SOURCE.rglob("*.py"):
        if "Health(" in (text := path.read_text()):
            for call in (it for it in ast.walk(ast.parse(text)) if isinstance(it, ast.Call)):
                if ast.unparse(call.func) == "Health":
                    assert len(call.args) < 4 and "alarms" not in [it.arg for it in call.keywords], path


def test_each_warning_in_the_source_and_in_the_manual_has_a_kind():
    texts = [
        it.value
        for path in WARNING_FILES
        for it in ast.walk(ast.parse(path.read_text()))
        if isinstance(it, ast.Constant) and isinstance(it.value, str)
    ]
    warnings = [it for it in texts if re.match(r"[a-z_]+( [a-z]+)?: ", it)]
    assert len(warnings) > 40
    assert [it for it in warnings if not kind_of(it)] == []
    manual = (Path(__file__).parents[2] / "docs/reference/results.md").read_text()
    rows = manual.partition("## Warnings")[2].partition("\n## ")[0].splitlines()
    names = {name for row in rows if row.startswith("| `") for name in row.split("|")[1].split("`")[1::2]}
    assert names == {kind.partition(":")[0] for kind in WarningKind}


@pytest.mark.parametrize(
    ("warning", "codes"),
    [
        (*warnings_for({Finding.HOT_PIXELS: 50}, 100, 10), ["stray_spots"]),
        (*warnings_for({Finding.DARK_MODULE: 50}, 100, 10), ["detector"]),
        (LAGS.format(1), ["remark"]),
        (FALLEN, ["detector"]),
        ("of a later release: Words.", ["remark"]),
        ("earlier: That has passed.", []),
    ],
)
def test_warnings_of_one_name_are_told_apart_by_their_kind(warning, codes):
    assert [it.code for it in situation_of((), make_result(warnings=(warning,))).conditions] == codes


@pytest.mark.parametrize(
    ("role", "sentence", "code"),
    [
        (
            "edge",
            "disk: It will be full in about 9 minutes. Check the archive and the link.",
            Code.DISK_FILLING,
        ),
        ("edge", "disk: 2 files cannot be read. Check or replace the disk.", Code.DISK_FAULT),
        ("edge", "copies: No other node can take a second copy.", Code.NO_PARTNER),
        ("edge", "lost pixels: Lane 0 has given up the pixels of 5 frames.", Code.PIXELS_GIVEN_UP),
        ("archive", "lost: The pixels of 3 batches were trimmed at the edge.", Code.DATA_LOST),
        ("agent", "The detector has taken frames that results do not show yet, because", Code.NOTHING_SAVED),
        ("agent", "The control store is closed until it is known to be current.", Code.STEERING),
        ("agent", "The knobs cannot be read: No answer.", Code.INSTRUMENT),
        ("store", "This store node is not part of a quorum.", Code.STORE),
    ],
)
def test_the_sentences_of_release_0_7_get_their_codes(role, sentence, code):
    assert [it.code for it in received_alarms([sentence], (), role)] == [code]


def test_a_code_of_a_later_release_is_a_fault():
    assert OF_ALARM[received_alarms(["Words."], ["new_code"])[0].code] == "other"


@pytest.mark.parametrize("code", KINDS)
def test_no_condition_vouches_for_the_data_since_any_other_may_hold_beside_it(code):
    vouching = (
        r"(are|is)( still)?( being)? (saved|safe|on disk)|nothing is lost|no frame is at risk|two copies"
    )
    assert not re.search(vouching, KINDS[code].data, re.IGNORECASE)
