"""Programs decide by codes. So a sentence may be reworded, and those of earlier releases get their codes when read."""

import asyncio
import re
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

import beamloop
from beamloop.api.sequel import sequel
from beamloop.control.agent import command_log, rules, sequencer, settling
from beamloop.control.agent.state import decode_head
from beamloop.control.epoch_map import epoch_key
from beamloop.control.reasons import Failure, Rejected
from beamloop.control.steering import command_key
from tests.control.bench import Bench


@pytest.fixture
def reworded(monkeypatch):
    """The agent says the same words for every rejection, failure and warning."""

    def settle(*arguments):
        settlement = settling.settle(*arguments)
        return settlement._replace(warnings=["readback: Reworded." for _ in settlement.warnings])

    monkeypatch.setattr(sequencer, "settle", settle)
    for module in (command_log, rules, settling):
        monkeypatch.setattr(module, "Failure", lambda code, _: Failure(code, "Reworded."))
    for module in (command_log, rules):
        monkeypatch.setattr(module, "Rejected", lambda code, _: Rejected(code, "Reworded."))


async def move_with_a_turn_by_hand(bench):
    """Returns the epochs before and after."""
    before = bench.map.current.number
    await bench.send(id="mine", set={"jet_um": 5.0})
    await asyncio.sleep(0.1)
    bench.instrument.turn("dilution", 8.0)
    return before, await bench.settled(before)


@pytest.mark.usefixtures("reworded")
def test_a_turn_by_hand_during_ones_own_move_is_news_in_any_words():
    bench = Bench()

    async def story():
        before, after = await move_with_a_turn_by_hand(bench)
        assert after.warnings == ("readback: Reworded.",)
        assert await sequel(bench.store, before, ["mine"], bench.cluster.instrument.knobs) == after.number - 1

    bench.run(story)


@pytest.mark.usefixtures("reworded")
def test_commands_end_alike_in_any_words():
    bench = Bench(move_timeout_s=2.0)

    async def outcome(command_id):
        decision = await bench.decision(command_id)
        return decision.state, decision.failure_code

    async def story():
        await asyncio.sleep(0.1)
        assert (await bench.send(epoch=99, set={"jet_um": 1.0})).code == "wrong_epoch"
        assert (await bench.send(set={"jet_um": 999.0})).code == "invalid"

        bench.instrument.move_s = 3.0
        await bench.change(id="slow", set={"jet_um": 30.0})
        assert await outcome("slow") == ("failed", "timed_out")

        stops = []
        bench.instrument.stop = stops.append
        await bench.change(id="unstoppable", set={"jet_um": 60.0})
        assert await outcome("unstoppable") == ("settled", None)
        assert stops == ["unstoppable"]

        bench.instrument.move_s, bench.instrument.stalls_at = 0.3, 61.0
        await bench.change(id="stalls", set={"jet_um": 90.0})
        assert await outcome("stalls") == ("failed", "missed")
        assert (await bench.send(stop=True)).code == "nothing_moves"

    bench.run(story)


def test_no_code_that_steers_looks_for_words_in_a_sentence():
    match = re.compile(r"""\.(starts[wW]ith|ends[wW]ith|includes)\(f?["'`][^"'`]*[a-z] [A-Za-z]""")
    root = Path(beamloop.__file__).parent
    sources = [
        path
        for folder in ("api", "cli", "control/agent", "adapters/scans")
        for pattern in ("*.py", "dashboard/static/*.js")
        for path in (root / folder).glob(pattern)
    ]
    assert len(sources) > 50
    assert [path.name for path in sources if match.search(path.read_text())] == []


def old_decision(state, reason=None, failure=""):
    reply = {"status": "rejected" if reason else "accepted", "id": "old", "reason": reason}
    command = {"id": "old", "epoch": 1}
    return {"number": 1, "command": command, "sender": "", "reply": reply, "state": state, "failure": failure}


OLD_REJECTIONS = {
    "Nothing is moving in epoch 3, so there is nothing to stop.": "nothing_moves",
    "Epoch 1 is outdated: the current epoch is 3. Ana stopped the motors. Look at its setting.": "wrong_epoch",
    "Epoch 2 is a transition. Wait until the setting has settled, or stop it.": "in_transition",
    "Ana sent Stop while this command may have been on its way.": "overtaken_by_stop",
    "Its sender withdrew it before it was decided.": "withdrawn",
    "jet_um = 999 is past its limits. Choose a value from -200 to 200.": "invalid",
}
OLD_FAILURES = {
    "It was stopped by 'c2'.": "stopped",
    "It took more than 120 s, and was stopped.": "timed_out",
    "It took more than 60 s to send, and was given up.": "given_up",
    "jet_um stopped at 3, not at 5.": "missed",
    "The hutch is open.": "refused",
}


def test_what_earlier_releases_stored_is_read_with_codes():
    bench = Bench()

    async def stored(decision):
        await bench.store.commit({}, {command_key("old"): msgspec.json.encode(decision)})
        return await bench.decision("old")

    async def story():
        for reason, code in OLD_REJECTIONS.items():
            assert (await stored(old_decision("rejected", reason))).reply.code == code
        for failure, code in OLD_FAILURES.items():
            assert (await stored(old_decision("failed", failure=failure))).failure_code == code
        before, after = await move_with_a_turn_by_hand(bench)
        old = replace(after, by_hand=(), warnings=("readback: dilution was changed to 8 by hand.",))
        await bench.store.commit({}, {epoch_key(old.number): msgspec.json.encode(old)})
        assert await sequel(bench.store, before, ["mine"], bench.cluster.instrument.knobs) == after.number - 1

    bench.run(story)


def test_the_head_of_an_earlier_release_is_read_with_codes():
    move = old_decision("started", failure="It took more than 120 s, and was stopped.")
    head = decode_head(msgspec.json.encode({"move": move, "permit": {"interruption": "Ana sent Stop."}}))
    assert (head.move.failure_code, head.trial_lock.stopped) == ("timed_out", True)
