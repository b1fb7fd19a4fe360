"""The scientist's commands, against real API nodes."""

import io
import json
import pkgutil
import subprocess
import sys
from importlib.metadata import version

import pytest
from msgspec.structs import replace
from rich.console import Console

from beamloop import cli
from beamloop.api.wording.wording import headline
from beamloop.cli._render import FIGURES, EpochTable, result_view
from beamloop.cli.main import GROUPS, PYTHON_NAMES, main
from beamloop.cli.steer import parse_moves
from beamloop.errors import InputError
from beamloop.model.results import Interval
from tests.api.support import free_address, make_result, make_verdict, wait_until


@pytest.fixture
def run(beamline, capsys):
    def command(*arguments):
        with pytest.raises(SystemExit) as end:
            main([*arguments, "--url", beamline.urls[0]])
        printed = capsys.readouterr()
        return end.value.code, printed.out + printed.err

    return command


def test_a_verdict_that_a_short_stay_holds_open_says_so(beamline, run, monkeypatch):
    long = make_result(epoch=2, verdict=replace(make_verdict(0), detail="Epoch 0 had only 90 frames."))
    monkeypatch.setattr("beamloop.api.client.client.Client.wait_for_verdict", lambda *_, **__: long)
    assert "Epoch 0 had only" in run("steer", "jet_um=5", "--wait", "1")[1]


def test_a_short_shift(run):
    assert "FIRST SETTING" in run("status")[1]
    code, text = run("steer", "jet_um=5", "--wait", "60")
    assert code == 0
    assert "BETTER" in text
    assert "jet_um 0 → 5" in text
    assert "Better" in run("epochs")[1]
    assert "WORSE" in run("compare", "0", "2")[1]
    assert "epoch 2 ▲ Better" in run("watch", "--seconds", "0.1")[1]
    code, text = run("steer", "jet_um+=5", "--epoch", "0")
    assert code == 1
    assert "outdated" in text


def test_a_stop_is_not_held_up_by_results_that_stand_still(beamline, client, run):
    client.current()
    beamline.publishing = False
    beamline.shown["epoch"] = 1
    assert run("steer", "--stop") == (0, "Accepted as command 1, against epoch 1.\n")


@pytest.mark.parametrize(
    "command", ["status", "epochs", "compare 0 0", "watch --seconds 0.1", "steer jet_um=1"]
)
def test_json_is_one_value_a_line(run, command):
    code, text = run(*command.split(), "--json")
    assert code == 0
    assert all([json.loads(line) for line in text.splitlines()] or [False])


def test_status_shows_alarms_silent_nodes_and_staleness(beamline, client, run):
    beamline.stop("agent0")
    beamline.publishing = False
    wait_until(lambda: client.current().edge.stale)
    wait_until(lambda: "control_down" in [it.code for it in client.conditions().conditions])
    text = run("status")[1]
    assert "STALE" in text
    assert "No answer from agent0" in text
    assert "ledger0: disk: nearly full" in text


def test_check_exits_by_the_worst_condition(beamline, client, run):
    code, text = run("status", "--check")
    assert code == 1 and text.startswith("WARNING: A disk is full or failing")
    beamline.shown = {"epoch": 0, "warnings": ("lost: 5 frames.",)}
    wait_until(lambda: client.conditions().action.level == "critical")
    code, text = run("status", "--check", "--json")
    assert (code, json.loads(text)["conditions"][0]["code"]) == (2, "data_lost")
    beamline.stop("api0")
    assert run("status", "--check")[0] == 3


def test_status_without_a_result_says_which_node_is_silent(beamline, run):
    for name in ("ledger0", "api0"):
        beamline.stop(name)
    beamline.start("api0")
    code, text = wait_until(lambda: (ran := run("status")) and "nodes are well" in ran[1] and ran)
    assert code == 1
    assert "No answer from ledger0" in text
    assert "no results yet" in text


def test_names_stay_text(beamline, client, run):
    beamline.shown = {"epoch": 0, "setting": {"sample": "[/bold]\x1b[2J"}}
    wait_until(lambda: "sample" in client.current().setting)
    for command in ("status", "epochs"):
        assert "[/bold]?[2J" in run(command)[1]


def test_a_wrong_path_in_the_address_is_named(beamline, capsys):
    with pytest.raises(SystemExit):
        main(["epochs", "--url", f"{beamline.urls[0]}/api"])
    assert "There is no /api/api/v1/epochs. Check the address" in capsys.readouterr().err


@pytest.mark.parametrize(("width", "kept"), [(140, 5), (80, 3), (30, 2)])
def test_the_table_of_epochs_lines_up_and_never_loses_a_verdict(width, kept):
    verdict = make_verdict(0, yield_="better")
    results = [make_result(), make_result(100, 2, setting={"jet_um": -12.5, "sample": "ab"}, verdict=verdict)]
    console = Console(width=width, file=io.StringIO())
    console.print(EpochTable(results), crop=False)
    titles, first, second = console.file.getvalue().splitlines()
    assert [name for name in FIGURES if name in titles] == list(FIGURES[:kept])
    assert titles.index("verdict") == first.index("? First setting") == second.index("▲ Better")
    assert second.split()[:4] == ["2", "-12.5", "ab", "20.0%"]


@pytest.mark.parametrize("width", [80, 120])
def test_a_verdict_fits_a_narrow_terminal_with_the_interval_of_its_change(width):
    verdict = replace(make_verdict(10, yield_="worse"), change={"yield": Interval(0.65, 0.48, 0.83)})
    console = Console(width=width, file=io.StringIO())
    console.print(result_view(make_result(epoch=12, verdict=verdict), make_result(epoch=10)))
    (line,) = (line for line in console.file.getvalue().splitlines() if "▼ worse" in line)
    assert "x0.65 (0.48 to 0.83)" in line
    assert ("15.0% to 25.0%" in line) == (width > 80)


def test_index_refuses_a_folder_as_its_output():
    with pytest.raises(SystemExit, match="2"):
        main(["index", "in.stream", "--cell", "a.cell", "-o", "."])


def test_a_final_epoch_is_not_said_to_need_more_time():
    assert headline(make_result(verdict=make_verdict(0))).title == "Too early to tell"
    assert headline(make_result(verdict=make_verdict(0), state="final")).title == "Undecided"
    sharper = make_result(verdict=make_verdict(0, resolution="better"), state="final")
    assert headline(sharper).detail == "yield undecided"


def test_help_lists_every_command_and_the_version_is_shown(capsys):
    modules = {module.name for module in pkgutil.iter_modules(cli.__path__) if module.name[0] != "_"}
    listed = {PYTHON_NAMES.get(name, name) for names in GROUPS.values() for name in names}
    assert listed == modules - {"main"}
    for option in ("--help", "--version"):
        with pytest.raises(SystemExit, match="0"):
            main([option])
    assert capsys.readouterr().out.endswith(f"beamloop {version('beamloop')}\n")


def test_files_in_the_way_of_a_kept_cluster_are_not_overwritten(tmp_path, capsys):
    (tmp_path / "mask.npy").write_text("mine")
    with pytest.raises(SystemExit, match="1"):
        main(["demo", "--out", str(tmp_path)])
    assert "is not empty" in capsys.readouterr().err


def test_moves():
    assert parse_moves(["mask=new.npy"]) == ({"mask": "new.npy"}, {})
    assert parse_moves(["a=1e2", " b = -3", "sample=42"]) == ({"a": 100, "b": -3, "sample": "42"}, {})
    assert parse_moves(["a+=2", "b-=2"]) == ({}, {"a": 2, "b": -2})


@pytest.mark.parametrize("moves", [["a"], ["a="], ["=1"], ["a+=1,5"], ["a-=5mm"], ["a=1", "a=2"], ["a=+5"]])
def test_a_malformed_move_is_refused(moves):
    with pytest.raises(InputError):
        parse_moves(moves)


@pytest.mark.parametrize(
    ("calls", "tone", "words"),
    [
        ({"yield_": "worse", "resolution": "better"}, "mixed", "Sharper, but fewer"),
        ({"yield_": "better", "resolution": "worse"}, "mixed", "More, but less sharp"),
        ({"yield_": "worse", "hit_rate": "better"}, "worse", "Worse more hits, but fewer indexed"),
        ({"hit_rate": "better"}, "undecided", "More hits yield not decided yet"),
        ({"resolution": "worse"}, "mixed", "Less sharp yield not decided yet"),
    ],
)
def test_the_headline_follows_yield_and_does_not_choose_against_resolution(calls, tone, words):
    said = headline(make_result(verdict=make_verdict(0, **calls)))
    assert said.tone == tone
    assert words in f"{said.title} {said.detail}"


def test_status_fails_without_a_traceback_and_loads_no_heavy_library():
    command = [sys.executable, "-X", "importtime", "-m", "beamloop", "status", "--url", free_address()]
    ran = subprocess.run(command, capture_output=True, text=True)
    assert ran.returncode == 1
    assert "No answer from beamloop" in ran.stderr
    assert not any(word in ran.stderr for word in ("Traceback", "numpy", "fastapi"))
