"""The latest changes of setting in words, so that a rejection can say who moved what."""

from collections.abc import Sequence

import msgspec

from beamloop.config.instrument import RELOAD
from beamloop.control.instrument import Setting
from beamloop.model.commands import Command, Decision

MAX_CHANGES = 4
MAX_CHARS = 300


class RecentChange(msgspec.Struct, frozen=True, array_like=True):
    epoch: int  # The one that it ended.
    words: str


def show(value: float | str | None) -> str:
    return f"{value:.6g}" if isinstance(value, float) else str(value)


def with_change(changes: Sequence[RecentChange], epoch: int, words: str) -> tuple[RecentChange, ...]:
    return (*changes, RecentChange(epoch, words[:MAX_CHARS]))[-MAX_CHANGES:]


def told_since(changes: Sequence[RecentChange], epoch: int) -> str:
    """What has happened since that epoch was current, with a space after each sentence."""
    return "".join(f"{change.words}. " for change in changes if change.epoch >= epoch)


def who_sent(command: Command, sender: str, nameless: str = "A client") -> str:
    """Such as "ben at 10.0.0.5". `sender` is what the server knew of the client."""
    machine = sender.partition(" via ")[0]
    return (command.by or nameless) + (f" at {machine}" if machine else "")


def command_words(decision: Decision, before: Setting) -> str:
    command = decision.command
    who = who_sent(command, decision.sender)
    if command.stop:
        return f"{who} stopped the motors"
    if command.reindex and not decision.reindexed:
        return f"{who} corrected the geometry or the cell"
    if command.reindex:
        return f"{who} had {len(decision.reindexed)} epochs indexed again"
    if command.confirm:
        return f"{who} confirmed a change by hand"
    if decision.targets.keys() == {RELOAD}:
        return f"{who} had the edge nodes load their edited files"
    return f"{who} moved {moves_words(before, decision.targets)}"


def setting_words(setting: Setting) -> str:
    return ", ".join(f"{knob}={show(value)}" for knob, value in setting.items())


def moves_words(before: Setting, after: Setting) -> str:
    return " and ".join(
        f"{knob} from {show(before.get(knob, 'its default'))} to {show(value)}"
        for knob, value in after.items()
    )
