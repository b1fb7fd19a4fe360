"""The evidence of each tag of each epoch, and from it the tags' intervals, verdicts and contrasts.

A tag is weighed like a whole epoch, from its own tallies, and only when its figures are asked for. The verdict on all
frames comes first and is left as it is. It opens the way for those on the tags: see journal/tags.md.
"""

from collections.abc import MutableMapping, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial

import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.judging.calculations import Calculations
from beamloop.ledger.judging.sample import Sample
from beamloop.ledger.judging.weighing import Case, weigh_tag
from beamloop.model.results import TagResult, Verdict
from beamloop.model.tags import UNTAGGED, Tagging
from beamloop.verdicts.contrast import contrast, has_changed
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.evidence import Evidence, pack, unpack
from beamloop.verdicts.jet.reversals import RARE_CHANCE
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.risk import ALLOWED, TAGS_SHARE
from beamloop.verdicts.shift.shift_evidence import Part, ShiftEvidence

# The tags of an older open epoch are weighed again only once its frames or outcomes have grown by this share.
YOUNG_S, WORTH_WEIGHING = 10.0, 0.03
TAGS_A_LOOK = 2  # Of an open epoch, so that many tags do not hold up its result.


@dataclass(slots=True)
class _Weighed:
    """One epoch's tags."""

    tagging: Tagging
    evidence: list[Evidence]
    ratios: list[dict[str, Estimate]]  # Over the first tag.


class TagReview:
    """Serves one review, whose history and samples it reads."""

    def __init__(
        self,
        history: ShiftEvidence,
        samples: dict[int, Sample],
        config: VerdictConfig,
        packed: MutableMapping[int, bytes],
        calculations: Calculations,
    ) -> None:
        """`packed` takes the tags of the epochs that are not being weighed."""
        self._packed = packed
        self._calculations = calculations
        self._history = history
        self._samples = samples
        self._config = config
        self._weighed: dict[int, _Weighed] = {}
        self._outdated: dict[int, dict[int, None]] = {}  # By epoch, its tags in the order of their turns.
        self._counts: dict[int, tuple[int, int]] = {}  # When they were last outdated.
        self._unpack = lru_cache(maxsize=8)(lambda packed: unpack(packed, _Weighed))

    def outdate(self, number: int) -> None:
        """Call it when the whole epoch has been weighed."""
        if not (tags := len((sample := self._samples[number]).tag_tallies)):
            return
        totals = sample.epoch_entries.totals
        counts, then = (totals["usable"], totals["usable_refined"]), self._counts.get(number, (0, 0))
        grown = any(now > (1 + WORTH_WEIGHING) * before for now, before in zip(counts, then, strict=True))
        if (
            grown
            or sample.epoch_entries.epoch.end_frame is not None
            or len(sample.tallies) * sample.epoch_entries.slice_s < YOUNG_S
        ):
            self._counts[number] = counts
            self._outdated[number] = self._outdated.get(number, {}) | dict.fromkeys(range(tags))

    def forget(self, number: int) -> None:
        for known in self._weighed, self._packed, self._outdated, self._counts:
            known.pop(number, None)

    def retire(self, number: int) -> None:
        """Call it while the epoch still has its sample."""
        self.weigh(number, whole=True)
        packed = self.checkpoint(number)
        self.forget(number)
        self.restore(number, packed)

    def checkpoint(self, number: int) -> bytes:
        return pack(self._weighed[number]) if number in self._weighed else self._packed.get(number, b"")

    def restore(self, number: int, checkpoint: bytes) -> None:
        if checkpoint:
            self._packed[number] = checkpoint

    def figures(self, number: int, last: Sequence[TagResult]) -> list[TagResult]:
        """Each tag's intervals and contrast, without counts. The calls of the `last` figures may stand."""
        self.weigh(number)
        if (weighed := self._of(number)) is None:
            return []
        names, before, found = weighed.tagging.names, {tag.name: tag.contrast for tag in last}, []
        for name, evidence, ratios in zip(
            weighed.tagging.labels, weighed.evidence, weighed.ratios, strict=True
        ):
            hit_rate, index_rate, yield_, resolution_a = self._history.intervals(number, evidence)
            tag = TagResult(
                name, hit_rate=hit_rate, index_rate=index_rate, yield_=yield_, resolution_a=resolution_a
            )
            if name not in (names[0], UNTAGGED) and self._history.is_steady(number):
                against = contrast(names[0], ratios, before.get(name), len(names) - 1, self._config)
                tag = replace(tag, contrast=against)
            found.append(tag)
        return found

    def verdicts(self, number: int, overall: Verdict, last: Sequence[TagResult]) -> dict[str, Verdict]:
        """By name, on the move that `overall` judges. None if the two epochs' frames were not tagged alike."""
        if (against := overall.against) is None:
            return {}
        self.weigh(against)
        earlier, later = self._of(against), self._of(number)
        if earlier is None or later is None or earlier.tagging != later.tagging:
            return {}
        names, before = later.tagging.names, {tag.name: tag.verdict for tag in last}
        has_effect = any(overall[metric] in ("better", "worse") for metric in STANDARDS) or any(
            has_changed(old, new, len(names) - 1)
            for old, new in zip(earlier.ratios, later.ratios, strict=True)
        )
        strictness = len(names) * (1.0 if has_effect else ALLOWED / TAGS_SHARE)
        return {
            name: replace(
                self._history.verdict(
                    number, against, Part(old, new, before.get(name, Verdict()), strictness)
                ),
                detail="",
                indexer=overall.indexer,
            )
            for name, old, new in zip(names, earlier.evidence, later.evidence, strict=False)
        }

    def _of(self, number: int | None) -> _Weighed | None:
        if number is None or number in self._weighed:
            return None if number is None else self._weighed[number]
        return self._unpack(self._packed[number]) if number in self._packed else None

    def weigh(self, number: int, *, whole: bool = False) -> None:
        """Some of the epoch's tags that are outdated, or the `whole` lot."""
        outdated, sample = self._outdated.get(number), self._samples.get(number)
        if not outdated or sample is None or not sample.is_current:
            return
        is_open = sample.epoch_entries.epoch.end_frame is None
        for turn in range(TAGS_A_LOOK if is_open and not whole else len(sample.tag_tallies)):
            if outdated and (whole or self._calculations.may_renew(number, (self, number, turn))):
                self._weigh_tag(number, next(iter(outdated)), turn)

    def _weigh_tag(self, number: int, tag: int, turn: int) -> None:
        history, sample = self._history, self._samples[number]
        tagging, tallies, of_all = (
            sample.epoch_entries.epoch.tagging,
            sample.tag_tallies,
            history.evidence(number),
        )

        def known() -> _Weighed:
            return self._of(number) or _Weighed(tagging, [Evidence()] * len(tallies), [{}] * len(tallies))

        def take(found: tuple[Evidence, dict[str, Estimate]]) -> None:
            if self._samples.get(number) is not sample or history.evidence(number) is not of_all:
                return
            self._outdated[number].pop(tag, None)
            evidence, before = found[0], known()
            # An upset of one tag may not show in all frames.
            if any(jump.held_s and (jump.sudden or jump.chance < RARE_CHANCE) for jump in evidence.jumps):
                history.learn_from(number, evidence)
            self._weighed[number] = weighed = _Weighed(tagging, list(before.evidence), list(before.ratios))
            weighed.evidence[tag] = evidence.with_dropouts(of_all.start.dropouts, of_all.end.dropouts)
            weighed.ratios[tag] = found[1]

        earlier, steady = self._of(history.reference_of(number)), history.is_steady(number)
        alike = earlier is not None and earlier.tagging == tagging
        lessons = earlier.evidence[tag].lessons if earlier and alike else history.lessons_before(number)
        # A step that shows in all frames is each tag's too, though one tag alone may be too thin to find it.
        places, slice_s = np.array([step.place for step in of_all.steps]), sample.epoch_entries.slice_s
        own = (it for it in known().evidence[tag].steps if (abs(places - it.place) * slice_s > 1).all())
        steps = sorted([*of_all.steps, *own], key=lambda step: step.place)
        tables = sample.kept, sample.tallies, sample.sent
        case = Case(*tables, lessons, steps, slice_s, steady, history.upset_bound(number))
        first = tallies[0] if steady and 0 < tag < len(tagging.names) else None
        self._calculations.make(
            (self, number, turn), partial(weigh_tag, case, tag, tallies[tag], first), take
        )


def judged_tags(
    number: int, overall: Verdict, last: Sequence[TagResult], *, shown: TagReview, judging: TagReview
) -> list[TagResult]:
    """The figures of one review with the verdicts of another, or of the same. The `last` calls may stand."""
    figures, verdicts = shown.figures(number, last), judging.verdicts(number, overall, last)
    return [replace(tag, verdict=verdicts.get(tag.name, tag.verdict)) for tag in figures]
