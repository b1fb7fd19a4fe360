"""Decides the moves of a tune: readings go in, and places to go to come out. No I/O.

It searches until one place surely gives more than another, and then refines: it reads both flanks of the peak until
the best place is sure. A hold instead moves whenever the yield that it expects to have lost would have paid for that.

A jet that stops or starts during a search looks like a flank, and leaves the fit sure and wrong. So no search is
trusted alone: a tune ends only when two agree, and a hold checks it against a fit of later readings.
"""

import math

import numpy as np

from beamloop.model.trials import TunePhase
from beamloop.verdicts.tune.peak import FEW, MANY, RING, YIELD, Floats, Peak, Reading

SHORT_READING_S, LONG_READING_S = 0.2, 0.4
SEARCH_MOVES = 34  # For each knob. They leave no gap above 6% of one knob's range.
LEAST_EXPOSURE = 400  # In frames. Fewer might show no crystal even at the peak.
GUESSES = 6  # After so many moves of a search, most go to the widest gap.
ENOUGH_CRYSTALS, LONGEST_LOOK_S = 25.0, 2.0  # A stay on a peak's flank ends at the first of these.
SURE_SHARE, MOST_SURVEYS = 0.99, 6  # Refining ends at the first of these.
AGREED_SHARE = 0.9  # Two fits agree if the later one expects this much at the earlier one's best place.
AGREED_WIDTHS = 1.5  # Readings of a stopped jet make a fit too narrow, and so too sure.
RECHECK_AFTER_S = 10.0  # Of readings since a search. Then a hold reads both flanks again.
PATIENCE = 1.4  # A hold moves once it expects to have lost as much as so many moves cost.
LEAST_STEP, LEAST_STEP_WITH_RING = 0.5, 0.13  # In widths. A shorter move would show nothing.
# With less of the best yield, a hold moves at once, and then reads both flanks again. See journal/tune.md.
JUMPED_SHARE = 0.6
FLANK = 0.7  # In widths.
DIM, DARK = (0.5, 0.75), 0.1  # Shares of the expected rate. The first is for the yield and for the ring.
CHECK_AFTER_S = 0.5  # A hold that has stayed so long reads any flank that it has not seen.
MOVES_FOR_A_FLANK = 2  # With fewer left of this minute's moves, a hold would be stuck there.
MOST_HASTY_MOVES = 5  # In a row, for each knob. After more, a hold drops its fit and searches anew.
DROPOUT_S = 2.0  # A jet that is dark for longer is searched for.
SEARCH_AGAIN_S = 60.0


class Tracker:
    """Places run from 0 to 1 over each knob's range. `home` is None until a peak has been found."""

    def __init__(
        self,
        start: Floats,
        moves_ring: tuple[bool, ...],
        random: np.random.Generator,
        *,
        hold: bool,
        upset_s: float = 1.0,
        known: tuple[Floats, Floats] | None = None,
    ) -> None:
        """`known` is the best place and the widths, by an earlier tracker of this tune. See `Peak` for the others."""
        self._moves_ring, self._upset_s = moves_ring, upset_s
        self._random, self._hold, self._place = random, hold, start
        self.home = known[0] if known else None  # The best place, as last known.
        self._widths = known[1] if known else None
        self.has_ended = False  # It found no peak, or is not to hold the one that it found.
        self._read_s = self._crystals = self._exposure = 0.0  # At this place.
        self._lost_s = 0.0  # The beam time that it expects to have lost here.
        self._dim_s = 0.0  # For how long the readings have been far below what was expected.
        self._dim_rate = 0.0  # That of the last such reading.
        self._usual = 0.0  # The yield just before the jet was lost.
        self._lost: tuple[Floats, float] | None = (
            None  # That place and yield, until the next peak is checked.
        )
        self._answers: list[Floats] = []  # The best places by its earlier searches, if it is no hold.
        self._search()

    def _search(self) -> None:
        self.phase: TunePhase = "searching"
        self.peak = Peak(self._place, self._moves_ring, self._random, self._upset_s, self._widths)
        self._refit: Peak | None = None  # Of a hold's readings since this search, until the recheck.
        self._held_s = 0.0  # The length of those readings.
        self._visited, self._route = list[Floats](), list[Floats]()
        self._surveys, self._hasty_moves, self._share = 0, 0, 0.0

    @property
    def has_peak(self) -> bool:
        return self.phase in ("refining", "holding")

    @property
    def is_confirmed(self) -> bool:
        """Whether a second fit has checked `peak` since the last search, and the newest reading agrees with it."""
        if self.phase == "holding":
            return self._refit is None and not self._dim_s
        return self.has_peak and self.has_ended

    @property
    def _is_at_home(self) -> bool:
        return (
            self.home is not None
            and np.linalg.norm((self._place - self.home) / self.peak.widths).item() < LEAST_STEP
        )

    @property
    def reading_s(self) -> float:
        """How much beam the next reading should span."""
        return (
            LONG_READING_S
            if self.phase == "holding" and self._read_s and not self._dim_s
            else SHORT_READING_S
        )

    def take(self, reading: Reading, passed_s: float) -> None:
        """`passed_s` is the time since the reading before."""
        if ((place := np.array(reading.place)) != self._place).any():
            self._place, self._read_s, self._crystals, self._lost_s = place, 0.0, 0.0, 0.0
            self._exposure = 0.0
        should_be_lit = self.phase == "holding" and (self._read_s or self._is_at_home)
        has_left_the_peak = self.phase == "holding" and self._share > JUMPED_SHARE
        if (should_be_lit or has_left_the_peak) and self._may_be_a_dropout(reading):
            if self._dim_s < DROPOUT_S:
                return
            if should_be_lit:  # A flank that stays dark may just be the end of the peak.
                self._usual = self.peak.expected(YIELD)
                self._search()
        elif self._is_search_due(reading):
            self._search()
        self._dim_s = 0.0
        self._fit(reading, passed_s)
        self._share = float(self.peak.shares(place[None])[0])
        self._read_s += reading.seconds
        self._crystals += reading.crystals.events
        self._exposure += reading.crystals.exposure
        self._lost_s += (1 - self._share) * reading.seconds
        if self.phase == "searching" and self._share > 0.75 and self.peak.chance_of_a_rise > 0.995:
            self._end_search()
        elif self.phase == "refining" or (self.phase == "holding" and self._share > 0.9):
            self.home, self._widths = self.peak.best()[:, 1], self.peak.widths
            if self._hold and self._read_s > 2:
                self.peak.size = FEW
        if self.phase == "holding" and self._refit and self._lost and self._share > JUMPED_SHARE:
            home, usual = self._lost
            if (
                self.peak.expected(YIELD) < DARK * usual
            ):  # The search has ended on a promise that was not kept.
                self.phase, self.home, self._route, self._lost = "waiting", home, [home], None

    def _end_search(self) -> None:
        """A peak far below the lost one may be only the jet's return. Then it searches once more, from `home`."""
        usual, self._usual = self._usual, 0.0
        if self.home is not None and self.peak.expected(YIELD) < DIM[YIELD] * usual:
            self.phase, self._route = "waiting", [self.home]
            return
        self._lost = (self.home, usual) if self.home is not None else None
        self.phase = "holding" if self._hold else "refining"
        self.peak.rule_out_flat()
        if self._hold:
            self._refit = Peak(self._place, self._moves_ring, self._random, self._upset_s)
            self._refit.rule_out_flat()
        self.home = self.peak.best()[:, 1]

    def _fit(self, reading: Reading, passed_s: float) -> None:
        for peak in filter(None, (self.peak, self._refit)):
            peak.pass_time(min(passed_s, SEARCH_AGAIN_S), may_jump=self.phase == "holding")
            peak.take(reading)
        if refit := self._refit:
            if self._held_s <= RECHECK_AFTER_S < self._held_s + reading.seconds:
                self._visited = [self._place]
            elif self._held_s > RECHECK_AFTER_S and not self._visited:  # Both flanks have been read again.
                self._refit = None
                is_too_narrow = (refit.widths > AGREED_WIDTHS * self.peak.widths).any()
                if is_too_narrow or refit.shares(self.peak.best()[None, :, 1])[0] < AGREED_SHARE:
                    self.peak, self._visited = refit, [self._place]
            self._held_s += reading.seconds

    def next_place(self, move_s: float, moves_left: float = math.inf) -> Floats | None:
        """Where to go now, or None to stay. A move loses `move_s` of beam. Ask only if the move can be made."""
        if self._dim_s or not self._read_s:
            return None
        if self.phase == "searching":
            return self._next_guess()
        if self.phase == "refining":
            return self._next_flank()
        if self.phase == "waiting":
            return self._route.pop() if self._route else None
        cost_s = move_s + self.peak.upset_cost_s
        if self._lost_s > PATIENCE * cost_s or self._share < JUMPED_SHARE:
            self._hasty_moves = self._hasty_moves + 1 if self._read_s < LONGEST_LOOK_S else 0
            if self._share < JUMPED_SHARE:  # Flanks read before a jump are no longer the peak's.
                self._visited, self.peak.size = [self._place], MANY
            elif self._visited:
                self._visited = [*self._visited[-SEARCH_MOVES:], self._place]
            return self._step_to(self.peak.most_promising())
        if moves_left < MOVES_FOR_A_FLANK:
            return None
        return self._unread_flank() if self._visited and self._read_s > CHECK_AFTER_S else None

    def _next_guess(self) -> Floats | None:
        is_promising = self._share > 0.7 and self.peak.chance_of_a_rise > 0.5
        look_s = LONGEST_LOOK_S if is_promising and self._crystals < ENOUGH_CRYSTALS else LONGEST_LOOK_S / 2
        if self._read_s < look_s and (is_promising or self._exposure < LEAST_EXPOSURE):
            return None
        self._visited.append(self._place)
        moves = len(self._visited) - 1
        if moves >= SEARCH_MOVES * len(self._place):
            self.home = self.home if self._hold else None
            self.phase, self.has_ended = "waiting", self.home is None
            self.peak.size, self._usual = FEW, max(self._usual, 4 * self.peak.expected(YIELD))
            return self.home
        if moves < GUESSES or moves % 4 == 0 or (self.peak.chance_of_a_rise > 0.7 and not is_promising):
            return self._step_to(self.peak.most_promising())
        places = self._random.uniform(-0.02, 1.02, (300, len(self._place))).clip(0, 1)
        gaps = np.linalg.norm(places[:, None] - np.array(self._visited), axis=2).min(axis=1)
        return np.asarray(places[gaps.argmax()])

    def _next_flank(self) -> Floats | None:
        if self._crystals < ENOUGH_CRYSTALS and self._read_s < LONGEST_LOOK_S:
            return None
        if not self._route:
            best = self.peak.best()[:, 1]
            if self._surveys >= (1 if self.peak.shares(best[None])[0] > SURE_SHARE else MOST_SURVEYS):
                return self._conclude(best)
            self._surveys += 1
            for step in np.diag(self.peak.widths):
                flanks = [(best + side * 1.2 * step).clip(0, 1) for side in (-1, 1)]
                self._route += sorted(flanks, key=lambda it: -float(np.abs(it - self._place).sum()))
        return self._route.pop(0)

    def _conclude(self, best: Floats) -> Floats:
        self.has_ended = any(self.peak.shares(it[None])[0] > AGREED_SHARE for it in self._answers)
        self.home = best
        if not self.has_ended:
            self._answers.append(best)
            self._search()
        return best

    def _step_to(self, place: Floats) -> Floats:
        least = LEAST_STEP_WITH_RING if self.peak.uses_ring else LEAST_STEP
        step = place - self._place if (place != self._place).any() else 0.5 - self._place
        length = float(np.linalg.norm(step / self.peak.widths))
        return np.asarray((self._place + step * max(least / max(length, 1e-9), 1)).clip(0, 1))

    def _unread_flank(self) -> Floats | None:
        """A fit to one flank alone may be sure and wrong. So both are read, and at the recheck near the peak."""
        best, far = self.peak.best()[:, 1], 3 if self._held_s > RECHECK_AFTER_S else math.inf
        for axis, step in enumerate(np.diag(self.peak.widths)):
            for side in -1, 1:
                flank = np.asarray((best + side * FLANK * step).clip(0, 1))
                way, reaches = side * (flank - best)[axis], side * (np.array(self._visited) - best)[:, axis]
                if way > LEAST_STEP * step[axis] and not any(way / 2 <= it <= far * way for it in reaches):
                    self._visited.append(flank)
                    return flank
        self._visited = []
        return None

    def _may_be_a_dropout(self, reading: Reading) -> bool:
        """A jet that stops for a moment must not be chased. One that is equally dim twice in a row has moved."""
        curve, count = (
            (RING, reading.ring) if reading.ring and self.peak.uses_ring else (YIELD, reading.crystals)
        )
        expected, before = self.peak.expected(curve) * count.exposure, self._dim_rate * count.exposure
        if self._dim_s and count.events < DARK * expected + math.sqrt(DARK * expected):
            is_low = True
        else:
            has_moved = self._dim_s and abs(count.events - before) < 0.25 * before + math.sqrt(before)
            limit = (DIM[curve] if self._read_s else DARK) * expected  # A move alone may make it dim.
            is_low = not has_moved and count.events < limit - 2 * math.sqrt(limit)
        self._dim_s, self._dim_rate = self._dim_s + reading.seconds * is_low, count.events / count.exposure
        return is_low

    def _is_search_due(self, reading: Reading) -> bool:
        if self.phase != "waiting":
            return self._hasty_moves > MOST_HASTY_MOVES * len(self._place)
        if self._route:  # It has yet to go home.
            return False
        limit = DIM[YIELD] * self._usual * reading.crystals.exposure
        return self._read_s > SEARCH_AGAIN_S or reading.crystals.events > limit + math.sqrt(limit)
