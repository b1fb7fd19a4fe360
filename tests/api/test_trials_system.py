"""Trials on the real processes and simulated motors of `beamloop demo`: how each way of ending leaves the knobs."""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.errors import InputError
from beamloop.model.trials import Trial, command_id, passing_epochs
from tests.api.support import children_of, demo_process, free_address, read_until, wait_until

pytestmark = pytest.mark.system

HOME = {
    "distance_mm": 100.0,
    "dilution": 2.0,
    "jet_um": 2.0,
}  # At `jet_um` = 12 the yield is over twice as high.


@pytest.fixture(scope="module")
def demo(tmp_path_factory):
    address = free_address()
    with demo_process(
        tmp_path_factory.mktemp("demo"), address.split(":")[1], "--no-tour", roomy=True
    ) as process:
        read_until(process, "yield")
        process.url = f"http://{address}"
        with ThreadPoolExecutor(1) as pool:
            pool.submit(process.stdout.read)
            yield process
            process.terminate()


@pytest.fixture
def ana(demo):
    with beamloop.connect(demo.url, name="ana") as client:
        wait_until(lambda: (trial := newest(client)) is None or trial.state == "ended")
        next(client.follow())
        client.wait_for_move(client.steer(HOME))
        next(it for it in client.follow() if not it.edge.stale)
        yield client


def newest(client):
    return client.get("trials/newest", Trial | None)


def running(client):
    return (trial := newest(client)) and trial.state == "running" and trial


def at_the_new_setting(client):
    return running(client) and (now := client.current()).kind == "steady" and now.setting != HOME


def ended(client):
    wait_until(lambda: not running(client))
    return newest(client)


@contextmanager
def terminal(demo, *arguments):
    command = [sys.executable, "-m", "beamloop", "try", "--url", demo.url, "--json", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def assert_rests_as_reported(client, trial):
    time.sleep(1.5)
    now = client.current()
    assert (now.kind, now.epoch, now.setting) == ("steady", trial.epoch, trial.setting)


def test_it_stays_at_the_winner_and_its_stays_neither_win_nor_fill_the_list(demo, ana):
    trial = ana.try_setting(jet_um=12)
    assert (trial.ending, trial.verdict.yield_, trial.kept) == ("sure", "better", "new")
    assert trial.setting == HOME | {"jet_um": 12}
    assert_rests_as_reported(ana, trial)
    assert ana.get(f"commands/{command_id(trial.request.id, 1)}")["command"]["by"] == "ana (trial)"
    assert trial.epoch - trial.request.epoch == 2 * trial.moves

    passing = passing_epochs({it.epoch: it.cause for it in ana.epochs()})
    assert passing >= set(range(trial.request.epoch + 1, trial.epoch))
    named = wait_until(lambda: {ana.get(f"epochs/{trial.epoch}/summary")["best_epoch"]} - {None})
    assert named == {trial.epoch}
    command = [sys.executable, "-m", "beamloop", "epochs", "--url", demo.url]
    listed = [line.split()[0] for line in subprocess.check_output(command, text=True).splitlines()[-3:-1]]
    assert listed == [str(trial.request.epoch), str(trial.epoch)]

    back = ana.try_setting(step={"jet_um": -10})
    assert (back.ending, back.verdict.yield_, back.kept) == ("sure", "worse", "old")
    assert back.setting == trial.setting


@pytest.mark.parametrize(("max_seconds", "max_moves"), [(12, 60), (120, 5)])
def test_it_keeps_within_its_limits_and_then_goes_back(ana, max_seconds, max_moves):
    trial = ana.try_setting(jet_um=2.01, max_seconds=max_seconds, max_moves=max_moves)
    assert (trial.ending, trial.kept, trial.setting) == ("limit", "old", HOME)
    assert trial.seconds <= max_seconds
    assert trial.epoch - trial.request.epoch == 2 * trial.moves <= 2 * max_moves


@pytest.mark.parametrize(("how", "ending"), [(signal.SIGINT, "cancelled"), (signal.SIGKILL, "client_lost")])
def test_it_goes_back_when_its_terminal_is_lost(demo, ana, how, ending):
    with terminal(demo, "jet_um=2.5") as process:
        wait_until(lambda: at_the_new_setting(ana))
        process.send_signal(how)
        printed = process.stdout.read()
    trial = ended(ana)
    assert (trial.ending, trial.kept, trial.setting) == (ending, "old", HOME)
    assert_rests_as_reported(ana, trial)
    with terminal(demo) as asking:
        assert json.loads(printed or asking.stdout.read())["setting"] == HOME


@pytest.mark.parametrize("command", [{"stop": True}, {"dilution": 3.0}, {"dilution": 3.0, "epoch": 0}])
def test_it_moves_nothing_after_anybody_s_command(demo, ana, command):
    with terminal(demo, "jet_um=2.5") as process:
        wait_until(lambda: at_the_new_setting(ana))
        reply = ana.steer(**command)
        report = json.loads(process.stdout.read())
        assert process.wait() == 1
    trial = ended(ana)
    assert (report["ending"], report["setting"]) == ("interrupted", trial.setting)
    assert trial.reason.startswith("ana sent")
    assert_rests_as_reported(ana, trial)
    assert reply.status == "accepted" or "stop" not in command
    assert (ana.current().cause == reply.id) == (reply.status == "accepted")


def processes(demo, name):
    return [pid for pid in children_of(demo) if name.encode() in Path(f"/proc/{pid}/cmdline").read_bytes()]


def test_without_the_compute_centre_it_rests_on_the_hutch(demo, ana):
    (broker,) = processes(demo, "broker0")
    os.kill(broker, signal.SIGSTOP)
    try:
        wait_until(lambda: ana.current().indexer == "hutch" and ana.current().remote.stale)
        trial = ana.try_setting(jet_um=12)
    finally:
        os.kill(broker, signal.SIGCONT)
    assert (trial.verdict.indexer, trial.verdict.yield_, trial.kept) == ("hutch", "better", "new")


def test_it_goes_back_when_the_process_that_runs_it_is_killed(demo, ana):
    (api,) = processes(demo, "api0")
    with terminal(demo, "jet_um=2.5") as process:
        wait_until(lambda: at_the_new_setting(ana))
        os.kill(api, signal.SIGKILL)
        report = json.loads(process.stdout.read())
    assert (report["ending"], report["kept"], report["setting"]) == ("failed", "old", HOME)
    assert_rests_as_reported(ana, ended(ana))


def test_a_slip_or_a_second_trial_is_refused_before_anything_moves(demo, ana):
    before = ana.current().epoch
    slips = {
        "no knob": {"jet": 1},
        "past its limits": {"jet_um": 500},
        "already is": {"jet_um": 2},
        "has none": {"min_peaks": 20},
        "not the current": {"jet_um": 5, "epoch": before - 1},
        "max_moves": {"jet_um": 5, "max_moves": 0},
        "finite": {"jet_um": float("nan")},
        "exactly one": {},
    }
    for words, slip in slips.items():
        with pytest.raises(InputError, match=words):
            ana.try_setting(**slip)
    assert ana.current().epoch == before
    with terminal(demo, "jet_um=2.5"):
        wait_until(lambda: running(ana))
        with pytest.raises(InputError, match=r"is trying jet_um=2\.5"):
            ana.try_setting(jet_um=5)


def press_try(page, demo, ana, jet_um):
    page.goto(demo.url)
    expect(page.locator("#where")).to_contain_text(f"epoch {ana.current().epoch} ")
    page.fill("[name=jet_um]", jet_um)
    page.dblclick("#try")
    expect(page.locator("#trial")).to_contain_text(f"Trying jet_um={jet_um} against jet_um=2")


def test_the_page_runs_a_trial_and_lists_only_where_it_ended(demo, ana, page):
    press_try(page, demo, ana, "12")
    expect(page.locator("#trial")).to_contain_text("The knobs are at the new setting")
    expect(page.locator("#trial")).to_contain_text("Yield: better")
    trial = newest(ana)
    first_cells = page.locator("#epochs tbody td:first-child")
    for row, epoch in enumerate((trial.epoch, trial.request.epoch)):
        expect(first_cells.nth(row)).to_contain_text(str(epoch))
    assert page.inner_text("#reply") == ""


@pytest.mark.parametrize(
    ("button", "ending"), [("#cancel-trial", "cancelled"), ("#stop", "interrupted"), (None, "client_lost")]
)
def test_cancel_stop_or_closing_the_tab_ends_the_page_s_trial(demo, ana, page, button, ending):
    press_try(page, demo, ana, "2.5")
    wait_until(lambda: at_the_new_setting(ana))
    if button:
        page.click(button)
        expect(page.locator("#trial")).to_contain_text("The knobs are at")
    else:
        page.close()
    trial = ended(ana)
    assert trial.ending == ending
    assert trial.setting == HOME or ending == "interrupted"
    assert_rests_as_reported(ana, trial)


def test_a_quick_trial_goes_back_if_its_process_is_killed_and_the_next_keeps_what_gave_more(demo, ana):
    (api,) = processes(demo, "api0")
    with terminal(demo, "--quick", "jet_um=12") as process:
        wait_until(lambda: at_the_new_setting(ana))
        os.kill(api, signal.SIGKILL)
        report = json.loads(process.stdout.read())
        assert process.wait() == 1
    assert (report["ending"], report["gave_more"], report["setting"]) == ("failed", None, HOME)
    assert_rests_as_reported(ana, ended(ana))

    with terminal(demo, "--quick", "jet_um=12") as process:
        report = json.loads(process.stdout.read())
        assert process.wait() == 0
    assert (report["ending"], report["gave_more"], report["kept"]) == ("gave_more", "new", "new")
    assert report["verdict"]["yield"] == "undecided"
    assert_rests_as_reported(ana, ended(ana))


def test_the_page_calls_nothing_better_for_beating_a_stay_of_a_stopped_trial(demo, ana, page):
    def leaves_the_new_setting():
        now = ana.current()
        return now.kind == "transition" and now.targets == {"jet_um": HOME["jet_um"]}

    while True:  # On a busy machine the stop may come too late.
        press_try(page, demo, ana, "-50")
        wait_until(leaves_the_new_setting)
        page.click("#stop")
        if (trial := ended(ana)).kept == "other":
            break
        ana.wait_for_move(ana.steer(HOME, epoch=trial.epoch))
        next(it for it in ana.follow() if not it.edge.stale)
    expect(page.locator("#where")).to_contain_text(f"epoch {trial.epoch} ")
    expect(page.locator("#title")).to_have_text("No verdict")
    assert ana.epoch(trial.epoch).verdict.against is None
