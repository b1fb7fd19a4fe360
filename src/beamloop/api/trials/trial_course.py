"""What has become of a trial's moves, by the agent's record. So a process that takes the trial over sees the same."""

from collections.abc import Mapping

from beamloop.api.agent_record import AgentRecord
from beamloop.config.instrument import KnobConfig, same_position
from beamloop.control.instrument import Setting
from beamloop.control.store import Store
from beamloop.model.epochs import Epoch
from beamloop.model.trials import MISSED, Kept, Trial, has_won, is_turn, trial_behind


class Course(AgentRecord):
    """From the epoch at which the trial began, or was last checked. Read it before asking anything."""

    def __init__(self, store: Store, trial: Trial, knobs: Mapping[str, KnobConfig]) -> None:
        first_epoch, self._earlier_moves = trial.checked or (trial.request.epoch, 0)
        super().__init__(store, first_epoch)
        self._id, self._is_tune, self._knobs = trial.request.id, bool(trial.request.tune), knobs

    def forget_earlier(self) -> None:
        """Call it only at rest, and without `interference`."""
        self._earlier_moves = self.move_count
        super().forget_earlier()

    @property
    def move_count(self) -> int:
        return self._earlier_moves + len(self.moves)

    @property
    def moves(self) -> set[str]:
        """The ids of the trial's accepted commands, since the first of `epochs`."""
        causes = [epoch.cause for epoch in self.epochs] + [it.command.id for it in [self.head.move] if it]
        return set(filter(self._is_own, causes)) - {epoch.cause for epoch in self.epochs[:1]}

    @property
    def has_won(self) -> bool:
        return any(map(has_won, self.moves))

    @property
    def is_moving(self) -> bool:
        return self.head.move is not None and self._is_own(self.head.move.command.id)

    @property
    def has_unsent_turn(self) -> bool:
        move = self.head.move
        return move is not None and move.state == "accepted" and self.is_moving and is_turn(move.command.id)

    @property
    def may_move(self) -> bool:
        return self.head.trial_lock.allows(self._id)

    @property
    def expects_stop(self) -> bool:
        """A stop has ended the trial by being rejected as outdated, so its sender is about to send it again."""
        return self.head.trial_lock.stopped and self._is_own(self.epochs[-1].cause)

    @property
    def interference(self) -> str:
        """Why the knobs are to be left alone, or nothing.

        An epoch that is said to be by hand is no reason by itself: silent knobs and a new agent open one too.
        A tune outlasts those, and a move that never started, as when the agent died just then.
        A turn that was called off may leave the knobs at its start or at its target, but nowhere between.
        """
        trial_lock = self.head.trial_lock
        if trial_lock.trial_id != self._id or not self.epochs:
            return "Another trial has begun."
        expected = rested = self.epochs[0].setting
        may_stay = False
        for epoch in self.epochs[1:] if not trial_lock.interruption else ():
            if epoch.kind == "transition" and self._is_own(epoch.cause):
                expected = epoch.setting
                may_stay = (self._is_tune or trial_lock.ending) and is_turn(epoch.cause)
            elif epoch.kind == "steady":
                is_right = self.is_at(epoch.setting, expected) or (
                    may_stay and self.is_at(epoch.setting, rested)
                )
                if not is_right and self._is_own(epoch.cause):
                    if self._is_tune and not trial_lock.valid:  # Its own end has halted the move.
                        return ""
                    notes = (it.partition(": ")[2] for it in epoch.warnings if it.startswith("readback: "))
                    return " ".join([MISSED, *notes])
                if not is_right or ((self._is_tune or trial_lock.ending) and epoch.by_hand):
                    return "A knob was moved by hand."
                expected = rested = expected if self.is_at(epoch.setting, expected) else rested
                may_stay = False
        return trial_lock.interruption

    def kept(self, epoch: Epoch, trial: Trial) -> Kept:
        start = self.epochs[0].setting
        if trial.new and self.is_at(epoch.setting, start | trial.new):
            return "new"
        return "old" if self.is_at(epoch.setting, start | trial.old) else "other"

    def _is_own(self, cause: str) -> bool:
        return trial_behind(cause) == self._id

    def is_at(self, actual: Setting, setting: Setting) -> bool:
        knobs = self._knobs
        return setting.keys() == actual.keys() and all(
            same_position(value, actual[name], knobs[name].tolerance if name in knobs else 0.0)
            for name, value in setting.items()
        )
