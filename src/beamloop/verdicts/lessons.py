"""What the shift has taught about its jet and its crystals. Each steady epoch starts from the lessons of the last."""

import math
from dataclasses import dataclass, field

import numpy as np

from beamloop.verdicts.counts.strata import Profile
from beamloop.verdicts.jet.beliefs import Memory
from beamloop.verdicts.jet.reversals import Unreturned
from beamloop.verdicts.jet.steps import PRIOR_STEPS, PRIOR_WATCHED_S
from beamloop.verdicts.jet.wander import CRYSTALS, JET
from beamloop.verdicts.mixture import Floats


@dataclass(frozen=True, slots=True)
class Lessons:
    """What the shift has taught, up to the end of one epoch."""

    jet: Memory = field(default_factory=lambda: Memory(JET.first_belief))
    index_rate: Floats = field(default_factory=lambda: CRYSTALS.first_belief)
    resolution: Floats = field(default_factory=lambda: CRYSTALS.first_belief)
    repeat: float = 0.5  # The chance that a frame shows the same crystal, or the same gap, as the one before.
    profile: Profile = field(default_factory=Profile)
    steps: int = 0  # Those that may be part of an upset within a move's wait are left out.
    watched_s: float = 0.0
    log_values: dict[str, float] = field(default_factory=dict)  # Of each metric, at the end of the epoch.
    # Of the newest steps, on the log scale. 0 if one is unsure, or may be the end of an upset.
    step_sizes: tuple[float, ...] = ()
    agreement: float = 0.0  # The chance that two hits close together show the same crystal.
    unreturned: Unreturned | None = None
    shams: Floats = field(default_factory=lambda: np.zeros(0))  # The counts that `verdicts.shams` keeps.
    # If the epoch ended within its wait: the `log_values` of the last one that did not.
    settled_values: dict[str, float] = field(default_factory=dict)
    upset_steps: int = 0  # Those that `steps` leaves out.
    waited_s: float = 0.0  # The part of `watched_s` in which no step counted.

    @property
    def steps_watched_s(self) -> float:
        return self.watched_s - self.waited_s

    def __post_init__(self) -> None:
        for name in "index_rate", "resolution":  # Checkpoints of earlier releases lack the roughest wander.
            if lacking := len(CRYSTALS.first_belief) - len(belief := getattr(self, name)):
                object.__setattr__(self, name, np.pad(belief, (0, lacking)))

    def chance_of_step(self, seconds: float, *, only_sure: bool = False, unshown: float = 0.0) -> float:
        """That the jet steps by itself within this time. `only_sure` leaves out what may have ended an upset.

        The shift counts as having had `unshown` more steps.
        """
        share = np.count_nonzero(self.step_sizes) / max(len(self.step_sizes), 1) if only_sure else 1.0
        steps = share * self.steps + PRIOR_STEPS + unshown
        return -math.expm1(-seconds * steps / (self.steps_watched_s + PRIOR_WATCHED_S))
