"""Which trial may move the knobs. Pure.

The trial lock changes in the same commit as each decision, and is logged with it. So no move of a trial is accepted
after anybody else's command or after the trial's own end, however late it arrives and whatever the store forgets.
"""

import msgspec
from msgspec.structs import replace

from beamloop.control.reasons import Rejected
from beamloop.model.commands import Command, Decision
from beamloop.model.trials import (
    BEGIN,
    END,
    NO_MORE_TURNS,
    TUNE_PREFIX,
    command_id,
    is_turn,
    trial_behind,
    tune_behind,
)

ENDS_A_TRIAL = "This has ended the trial that was running, which leaves the knobs where they are."
_CANCEL = "cancel-"


class TrialLock(msgspec.Struct, frozen=True):
    """The newest trial's permission to move the knobs."""

    trial_id: str = ""
    valid: bool = False
    interruption: str = ""  # Whose command has ended it, as a sentence. Empty if it has ended by itself.
    decision: int = 0  # The number of the one that gave it.
    stopped: bool = False  # The command that has ended it was a stop.
    ending: bool = False  # It holds only for the last move now.

    def check(self, command: Command) -> None:
        if (trial_id := trial_behind(command.id)) is None:
            return
        if command.id in (command_id(trial_id, BEGIN), command_id(trial_id, END)):
            raise Rejected("trial_marker", "It only marks the beginning or the end of a trial.")
        if not self.allows(trial_id):
            raise Rejected(
                "trial_not_running", f"The trial {trial_id!r} is not running, so it may move nothing."
            )

    def allows(self, trial_id: str) -> bool:
        return self.valid and self.trial_id == trial_id

    def calls_off(self, move: Decision, *, is_begun: bool) -> bool:
        """A trial's unsent move ends with its trial lock. A tune's does so even if it is running.

        A turn that `is_begun` on some of its motors is finished, since a trial goes back only from its target.
        """
        if (trial_id := trial_behind(move.command.id)) is None:
            return False
        if self.allows(trial_id):
            return self.ending and not is_begun and move.state == "accepted" and is_turn(move.command.id)
        return move.state == "accepted" or tune_behind(move.command.id) is not None

    def has_outlived(self, stop: Command) -> bool:
        """Whether this stop is only to cancel a tune that has ended."""
        return (tune_id := tune_cancelled_by(stop)) is not None and not self.allows(tune_id)

    def is_interrupted_by(self, command: Command) -> bool:
        if self.has_outlived(command):
            return False
        return self.valid and not command.only_records and trial_behind(command.id) is None

    def after(self, command: Command, decision: int) -> "TrialLock":
        """Once this command has been decided, either way, under that number."""
        if self.is_interrupted_by(command):
            words = f"{command.by or 'Somebody'} sent {'Stop' if command.stop else 'a command'}."
            return replace(self, valid=False, interruption=words, stopped=command.stop)
        if command.withdraw and command.id == command_id(self.trial_id, NO_MORE_TURNS):
            return replace(self, ending=True)
        if (trial_id := trial_behind(command.id)) is None or command.withdraw:
            return self
        if is_beginning(command):
            is_late = self.valid and command.decisions is not None and command.decisions < self.decision
            return self if is_late else TrialLock(trial_id, valid=True, decision=decision)
        return replace(self, valid=False) if command.id == command_id(self.trial_id, END) else self


def is_beginning(command: Command) -> bool:
    return (trial_id := trial_behind(command.id)) is not None and command.id == command_id(trial_id, BEGIN)


def cancelling_stop(tune_id: str) -> Command:
    """Ends and halts this tune, and nothing else. It is always rejected."""
    return Command(_CANCEL + tune_id, -1, stop=True)


def tune_cancelled_by(command: Command) -> str | None:
    tune_id = command.id.removeprefix(_CANCEL)
    return tune_id if tune_id.startswith(TUNE_PREFIX) and command == cancelling_stop(tune_id) else None
