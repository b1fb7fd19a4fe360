"""From an epoch's tallies to its evidence. These are pure functions, so they can run in the judging process."""

import dataclasses
from collections.abc import Sequence
from typing import NamedTuple

from beamloop.ledger.judging.long_epochs import KeptSlices, weigh_kept
from beamloop.model.records import Table
from beamloop.model.tags import Tagging
from beamloop.verdicts.contrast import tag_ratios
from beamloop.verdicts.counts.absent_tags import allowing_for_absent_tags
from beamloop.verdicts.counts.dropouts import Dropouts
from beamloop.verdicts.counts.empty_end import EmptyEnd
from beamloop.verdicts.counts.stoppage import Stoppage
from beamloop.verdicts.counts.tag_tally import sent_with, with_own_loss
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.evidence import Evidence, Step
from beamloop.verdicts.jet.upset import UpsetBound
from beamloop.verdicts.lessons import Lessons


class Case(NamedTuple):
    """The arguments of `weigh_kept`."""

    kept: KeptSlices
    tallies: Table
    sent: Table
    lessons: Lessons
    steps: Sequence[Step]
    slice_s: float
    steady: bool
    bound: UpsetBound
    is_open: bool = False

    def weigh(self) -> Evidence:
        tables = self.kept, self.tallies, self.sent
        return weigh_kept(
            *tables,
            self.lessons,
            self.steps,
            self.slice_s,
            steady=self.steady,
            bound=self.bound,
            is_open=self.is_open,
        )


def weigh_epoch(
    case: Case,
    tagging: Tagging,
    tag_tallies: list[Table],
    dropouts: tuple[Dropouts, Dropouts],
    ending: tuple[Stoppage, EmptyEnd],
) -> Evidence:
    """The evidence of all frames of an epoch. The last two come from its slices, which may be too many to send."""
    evidence = allowing_for_absent_tags(case.weigh(), tagging, case.tallies, tag_tallies, case.slice_s)
    return dataclasses.replace(evidence, stoppage=ending[0], empty_end=ending[1]).with_dropouts(*dropouts)


def weigh_tag(
    case: Case, tag: int, tallies: Table, first_tallies: Table | None
) -> tuple[Evidence, dict[str, Estimate]]:
    """One tag's evidence from its `tallies`, and its ratios over the first tag if that one's are given."""
    lossy = with_own_loss(tallies, case.tallies)
    evidence = case._replace(tallies=lossy, sent=sent_with(case.sent, tag)).weigh()
    return evidence, {} if first_tallies is None else tag_ratios(
        lossy, with_own_loss(first_tallies, case.tallies)
    )
