"""Which advice a result shows, and what that does to its warnings. No I/O."""

from msgspec import UNSET
from msgspec.structs import replace

from beamloop.advice.wording import NO_CELL_YET, with_age
from beamloop.control.epoch_map import basis_of
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.publishing.warnings import UNEXPLAINED_LATTICES
from beamloop.model.clock_time import unix_time_of
from beamloop.model.results import Advice, Result

KEPT = 64
# While less than this share of the hits index, a second form is a poor guess. It is held back for so long of an epoch.
FEW_INDEXED, AWAITED_S = 0.25, 10.0
# A jump of the beam looks like a second form too. So a guess that arises after advice has come waits for the next.
CHECK_AWAITED_S = 15.0


class AdviceShown:
    """Holds the newest advice. Once that is published it stays in its epoch's result, also under another ledger."""

    def __init__(self) -> None:
        self.is_expected = False  # This ledger has an advisor.
        self._given: dict[int, Advice] = {}
        self._guess_began = (
            -1,
            0,
        )  # The open epoch whose counts suggest a second form, and its frames by then.

    def give(self, advice: Advice) -> None:
        self._given[advice.epoch] = advice
        if len(self._given) > KEPT:
            del self._given[min(self._given)]

    def added_to(self, result: Result, epoch_entries: EpochEntries, old: Result | None) -> Result:
        """Advice is shown only with the geometry and cell that it was measured on."""
        epoch = epoch_entries.epoch
        if epoch.kind != "steady":
            return result
        # An epoch that is being read or indexed again carries its published warnings over.
        published = (NO_CELL_YET, *(old.advice.warnings if old and old.advice else ()))
        warnings = tuple(it for it in result.warnings if it not in published)
        is_open, basis = epoch.end_frame is None, basis_of(epoch)
        shown = old.advice if old else None
        own = [self._given.get(epoch.number), shown if shown and shown.epoch == epoch.number else None]
        candidates = [*own, *(reversed(self._given.values()) if is_open else ()), shown]
        if (advice := next((it for it in candidates if it and it.basis == basis), None)) is None:
            few = result.remote.indexed < FEW_INDEXED * result.remote.hits_refined
            if (
                self.is_expected
                and few
                and is_open
                and epoch_entries.captured < AWAITED_S * epoch_entries.rate_hz
            ):
                warnings = tuple(it for it in warnings if it != UNEXPLAINED_LATTICES)
            return replace(result, warnings=(*warnings, *[NO_CELL_YET] * (not epoch.has_cell)))
        if advice.offer or (
            is_open and self._is_new_guess(epoch_entries, warnings, old) and not advice.other_forms
        ):
            warnings = tuple(it for it in warnings if not it.startswith("second_cell:"))
        elif advice.other_forms:
            warnings = tuple(it for it in warnings if it != UNEXPLAINED_LATTICES)
        newest_unix_s = unix_time_of(
            epoch.frame_times, epoch.first_frame + epoch_entries.captured, epoch_entries.rate_hz
        )
        if advice.newest_unix_s is not UNSET and newest_unix_s is not None:
            advice = with_age(advice, newest_unix_s - advice.newest_unix_s)
        return replace(result, advice=advice, warnings=(*warnings, *advice.warnings))

    def _is_new_guess(
        self, epoch_entries: EpochEntries, warnings: tuple[str, ...], old: Result | None
    ) -> bool:
        """Whether the open epoch's counts have only lately begun to suggest a second form."""
        if not self.is_expected or not _names_a_second_form(warnings):
            self._guess_began = -1, 0
            return False
        if self._guess_began[0] != epoch_entries.epoch.number:
            self._guess_began = epoch_entries.epoch.number, epoch_entries.captured
        is_young = epoch_entries.captured < self._guess_began[1] + CHECK_AWAITED_S * epoch_entries.rate_hz
        return is_young and not (old and _names_a_second_form(old.warnings))


def _names_a_second_form(warnings: tuple[str, ...]) -> bool:
    return any(warning.startswith("second_cell:") for warning in warnings)
