"""What has become of a trial's moves, by the agent's record. So a process that takes the trial over sees the same."""

from collections.abc import Mapping

from beamloop.api.agent_record import AgentRecord
from beamloop.config.instrument import KnobConfig, same_position
from beamloop.control.instrument import Setting
from beamloop.control.store import Store
from beamloop.model.epochs import Epoch
from beamloop.model.trials import Kept, Trial, has_won, trial_behind


class Course(AgentRecord):
    """From the epoch at which the trial began. Read it before asking anything."""

    def __init__(self, store: Store, trial: Trial, knobs: Mapping[str, KnobConfig]) -> None:
        super().__init__(store, trial.request.epoch)
        self._id, self._old, self._new, self._knobs = trial.request.id, trial.old, trial.new, knobs

    @property
    def moves(self) -> set[str]:
        """The ids of the trial's accepted commands."""
        causes = [epoch.cause for epoch in self.epochs] + [it.command.id for it in [self.head.move] if it]
        return set(filter(self._is_own, causes))

    @property
    def has_won(self) -> bool:
        return any(map(has_won, self.moves))

    @property
    def is_moving(self) -> bool:
        return self.head.move is not None and self._is_own(self.head.move.command.id)

    @property
    def may_move(self) -> bool:
        return self.head.permit.allows(self._id)

    @property
    def expects_stop(self) -> bool:
        """A stop has ended the trial by being rejected as outdated, so its sender is about to send it again."""
        return self.head.permit.stopped and self._is_own(self.epochs[-1].cause)

    @property
    def interference(self) -> str:
        """Why the knobs are to be left alone, or nothing.

        An epoch that is said to be by hand is no reason by itself: silent knobs and a new agent open one too.
        """
        permit = self.head.permit
        if permit.trial_id != self._id or not self.epochs:
            return "Another trial has begun."
        expected = self.epochs[0].setting
        for epoch in self.epochs[1:] if not permit.interruption else ():
            if epoch.kind == "transition" and self._is_own(epoch.cause):
                expected = epoch.setting
            elif epoch.kind == "steady" and not self._is_at(epoch, expected):
                if self._is_own(epoch.cause):
                    notes = (it.partition(": ")[2] for it in epoch.warnings if it.startswith("readback: "))
                    return " ".join(["A move did not lead to the setting asked for.", *notes])
                return "A knob was moved by hand."
        return permit.interruption

    def kept(self, epoch: Epoch) -> Kept:
        start = self.epochs[0].setting
        if self._is_at(epoch, start | self._old):
            return "old"
        return "new" if self._is_at(epoch, start | self._new) else "other"

    def _is_own(self, cause: str) -> bool:
        return trial_behind(cause) == self._id

    def _is_at(self, epoch: Epoch, setting: Setting) -> bool:
        knobs = self._knobs
        return setting.keys() == epoch.setting.keys() and all(
            same_position(value, epoch.setting[name], knobs[name].tolerance if name in knobs else 0.0)
            for name, value in setting.items()
        )
