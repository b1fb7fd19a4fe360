"""Notes, changes and conditions in one logbook: in the terminal, on the page, in the report, and after a loss."""

# ruff: noqa: F811

import asyncio
import json
from contextlib import closing

import msgspec
import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.adapters.export.logbook import logbook_html, read_logbook
from beamloop.adapters.snapshot import Snapshot
from beamloop.api.agent_record import read_head
from beamloop.api.conditions import past
from beamloop.api.conditions.documents import Event
from beamloop.api.logbook.commands import CommandEntries
from beamloop.api.logbook.entries import Entry, in_order, of_turns_by_hand
from beamloop.api.logbook.old_turns import OldTurns
from beamloop.api.trials.trial_runner import TrialRunner
from beamloop.api.wording.wording import knob_value
from beamloop.config.cluster import Node
from beamloop.control import steering
from beamloop.control.agent import packing
from beamloop.control.epoch_map import map_writes
from beamloop.control.log.contents import SEQUENCE_KEY
from beamloop.control.store import open_store
from beamloop.errors import InputError
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.epochs import Epoch
from beamloop.net.real import RealHost
from beamloop.sim.store import run_store
from beamloop.sim.virtual import World
from tests.api.support import make_cluster, make_result, wait_until
from tests.api.test_client_steering import run  # noqa: F401 (a fixture)
from tests.control.bench import Bench
from tests.control.test_long_history import restart

MARKUP = "<img src=x> [/bold]\x1b[2J"


def test_a_note_outlasts_packing_and_the_loss_of_the_store_and_is_text_in_the_report(monkeypatch):
    monkeypatch.setattr(packing, "RECENT", 4)
    monkeypatch.setattr(packing, "DECISIONS_A_PACKING", 2)
    bench, follower, absent = Bench(lane=False, recorded=True), CommandEntries(), CommandEntries()

    async def story():
        for _ in range(2):
            assert (await bench.send(id="n", note=MARKUP, by="ana")).status == "accepted"
        for step in range(10):
            await bench.change(step={"jet_um": 1.0}, note="drift" * (step == 0))
            await follower.catch_up(bench.store, kept=5)
        await asyncio.sleep(12)
        assert await bench.store.scan("old-commands/")
        restart(bench, ["store0", "agent0", "agent1"], ["store0"])
        await asyncio.sleep(12)
        entries = await read_logbook(Snapshot(bench.world.host("export"), bench.cluster, bench.map, {}))
        note, first, *later = entries
        assert (note.kind, note.by, note.text, first.why, len(later)) == ("note", "ana", MARKUP, "drift", 9)
        await absent.catch_up(bench.store, kept=100)
        assert (absent.entries(), follower.entries()) == (entries, entries[-5:])
        assert note.unix_s <= first.unix_s < later[-1].unix_s
        assert "<img" not in (page := "".join(logbook_html(entries))) and "&lt;img" in page

    bench.run(story)


def test_it_says_where_a_stopped_move_ended_and_lists_a_stop_that_came_after_the_move():
    bench, commands = Bench(lane=False), CommandEntries()

    async def story():
        await bench.send(id="far", set={"jet_um": 100.0})
        await asyncio.sleep(0.1)
        await bench.send(id="stop", stop=True)
        await asyncio.sleep(5)
        assert (await bench.send(id="late", stop=True, by="ana")).code == "nothing_moves"
        await commands.catch_up(bench.store, kept=10)
        epoch = bench.map.current
        assert 0 < epoch.setting["jet_um"] < 100
        *halted, late = commands.entries({}, [make_result(cause=epoch.cause, setting=epoch.setting)])
        assert f"jet_um at {knob_value(epoch.setting['jet_um'])}" in " ".join(it.text for it in halted)
        assert (late.text, late.by) == ("Sent Stop, when nothing was moving.", "ana")

    bench.run(story)


def test_a_turn_by_hand_is_a_change_by_nobody():
    turned = make_result(
        warnings=("ice: Much.", "readback: jet_um was changed to 5 by hand."), began_unix_s=9.0
    )
    [entry] = of_turns_by_hand([make_result(), turned]).values()
    assert (entry.unix_s, entry.by, entry.text) == (9.0, "", "jet_um was changed to 5 by hand.")


def decided(number, unix_s, epoch=0, **fields):
    command = Command(f"c{number}", epoch, **fields)
    decision = Decision(
        number, command, "", Reply("accepted", command.id), "settled", command.set, unix_s=unix_s
    )
    return {steering.command_key(command.id): msgspec.json.encode(decision)}


def test_moves_and_turns_by_hand_keep_their_order_while_the_clocks_go_backwards():
    moves = decided(1, 90.0, 0, set={"jet_um": 1}) | decided(2, 30.0, 4, set={"jet_um": 3})
    asyncio.run((commands := CommandEntries()).take(moves))
    turns = {4: Entry(60.0, "change", "Turned to 2."), 8: Entry(10.0, "change", "Turned to 4.")}
    assert [it.text[-2] for it in in_order(commands.entries(turns), [])] == list("1234")


def in_stores(contents, ask):
    """Each is what one store node has on its disk."""
    nodes = [Node(f"store{n}", "store", f"store{n}:1") for n in range(len(contents))]
    world = World(0)

    async def whole():
        for node, entries in zip(nodes, contents, strict=True):
            world.start(node.name, lambda host, node=node: run_store(host, make_cluster([node]), node))
            await asyncio.sleep(1)
            with closing(open_store(world.host(f"to-{node.name}"), make_cluster([node]))) as store:
                await store.commit({}, entries)
        return await ask(world.host("reader"), make_cluster(nodes))

    return world.run(whole())


def report_of(*contents):
    entries = in_stores(contents, lambda host, cluster: read_logbook(Snapshot(host, cluster, None, {})))
    return [it.text for it in entries]


def test_the_report_reads_the_store_node_that_is_furthest_on_although_it_holds_less():
    stale = decided(1, 1.0, note="x" * 900) | {SEQUENCE_KEY: b"1"}
    assert report_of(stale, decided(2, 2.0, note="The last.") | {SEQUENCE_KEY: b"2"}) == ["The last."]


def test_the_report_has_each_condition_that_has_not_ended_once():
    ongoing = msgspec.json.encode([Event("not_saving", 5.0, 0.0, "Not saved"), Event("ice", 1.0, 0.0, "Ice")])
    entries = {past.ONGOING_PREFIX + name: ongoing for name in "ab"}
    entries[f"{past.EVENT_PREFIX}1/ice/c"] = msgspec.json.encode(Event("ice", 1.0, 2.0, "Ice"))
    ended, not_ended = report_of(entries)
    assert ended.startswith("Ice, until") and not_ended == "Not saved, and that has not ended."


def test_a_turn_by_hand_is_found_in_the_map_after_its_result_has_left_the_store():
    epochs = [Epoch(n, "steady", 1, n, n + 1, {}, frame_times=((n, 1000.0 + n),)) for n in range(120)]
    epochs[110] = msgspec.structs.replace(epochs[110], warnings=("readback: x was changed to 5 by hand.",))
    turns = in_stores([map_writes(epochs, None)], lambda *it: OldTurns(open_store(*it)).before(115))
    assert turns == {110: Entry(1110.0, "change", "x was changed to 5 by hand.")}


def test_the_terminal_shows_who_changed_what_and_why_among_notes_and_conditions(hutch, run, monkeypatch):
    monkeypatch.setenv("USER", "ana")
    assert run("note", "new", "nozzle", MARKUP)[0] == 0
    assert run("steer", "jet_um=5", "--why", "it drifted")[0] == 0
    assert run("steer", "jet_um=999")[0] == 1
    hutch.settled(after=0)
    hutch.stop("agent0")
    wait_until(lambda: "Steering is out of order, and that has not ended" in run("log")[1])
    lines = [line[17:] for line in run("log")[1].splitlines() if "ana" in line]
    assert lines == [
        "note       ana: new nozzle <img src=x> [/bold]?[2J",
        "change     ana: Set jet_um to 5. Why: it drifted",
    ]
    assert json.loads(run("log", "--last", "1", "--json")[1])["kind"] == "condition"


def test_a_note_ends_no_tune_and_a_trial_is_one_entry(hutch, monkeypatch):
    with beamloop.connect(hutch.urls, name="ben") as ben:
        ben.current()
        ben.try_setting(jet_um=4)
        [entry] = (it for it in ben.logbook() if it.kind == "change")
        assert entry.by == "ben (trial)" and entry.text.startswith("Ran a trial")
        monkeypatch.setattr(TrialRunner, "_conduct", lambda _: asyncio.Event().wait())
        tune = ben.tune(jet_um=(-5, 5), hold=True)
        ben.note("Lunch.")
        for text in (" ", "x" * 1001):
            with pytest.raises(InputError):
                ben.note(text)
        head = hutch._call(read_head_of(hutch))
        assert head.trial_lock.allows(tune.request.id)


async def read_head_of(hutch):
    with closing(open_store(RealHost("test"), hutch.cluster)) as store:
        return await read_head(store)


@pytest.mark.system
def test_the_page_adds_a_note_once_though_its_answer_is_lost_and_keeps_the_reason_of_a_move(hutch, page):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    page.fill("[name=jet_um]", "5")
    page.fill("#why", "it drifted")
    page.click("#move")
    expect(page.locator("#why")).to_have_value("")
    page.route("**/commands", lambda route: route.fetch() and route.abort(), times=1)
    page.fill("#note", "<b>new nozzle</b>")
    page.press("#note", "Enter")
    expect(page.locator("#note-reply")).to_contain_text("may not be saved")
    page.press("#note", "Enter")
    expect(page.locator("#note-reply")).to_have_text("The note is saved.")
    page.locator("#entries").evaluate("(table) => table.scrollIntoView()")
    expect(page.locator("#entries :is(.note, .change) td:last-child")).to_have_text(
        ["<b>new nozzle</b>", "Set jet_um to 5. Why: it drifted"]
    )


@pytest.mark.system
def test_the_page_refuses_a_pasted_text_that_is_too_long_and_cuts_none(hutch, page):
    page.goto(hutch.urls[0])
    expect(page.locator("#title")).to_have_text("First setting")
    page.fill("[name=jet_um]", "5")
    for field in map(page.locator, ("#note", "#why")):
        field.focus()
        page.keyboard.insert_text("x" * 2000)
        field.press("Enter")
        expect(field).to_have_value("x" * 2000)
        assert "2,000 characters" in field.evaluate("(it) => it.validationMessage")
    page.fill("#note", "x" * 1000)
    page.press("#note", "Enter")
    expect(page.locator("#note-reply")).to_have_text("The note is saved.")
    page.locator("#entries").evaluate("(table) => table.scrollIntoView()")
    expect(page.locator("#entries :is(.note, .change) td:last-child")).to_have_text(["x" * 1000])


@pytest.mark.system
def test_the_page_says_where_the_older_entries_are(beamline, page):
    entries = [Entry(1.7e9 + n, "note", f"Well {n}.") for n in range(50)]
    page.route("**/logbook", lambda route: route.fulfill(body=msgspec.json.encode(entries)))
    page.goto(beamline.urls[0])
    page.locator("#entries").evaluate("(table) => table.scrollIntoView()")
    expect(page.locator("#entries tr").last).to_contain_text("beamloop log --last 0")
