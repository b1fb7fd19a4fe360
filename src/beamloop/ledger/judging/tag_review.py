"""The evidence of each tag of each epoch, and from it the tags' intervals, verdicts and contrasts.

A tag is weighed like a whole epoch, from its own tallies, and only when its figures are asked for. The verdict on all
frames comes first and is left as it is. It opens the way for those on the tags: see journal/tags.md.
"""

from collections.abc import MutableMapping, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.judging.long_epochs import weigh_kept
from beamloop.ledger.judging.sample import Sample
from beamloop.model.results import TagResult, Verdict
from beamloop.model.tags import UNTAGGED, Tagging
from beamloop.verdicts.contrast import contrast, has_changed, tag_ratios
from beamloop.verdicts.counts.tag_tally import sent_with, with_own_loss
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
    ) -> None:
        """`packed` takes the tags of the epochs that are not being weighed."""
        self._packed = packed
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
        self._weigh(number, whole=True)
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
        self._weigh(number)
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
        self._weigh(against)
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

    def _weigh(self, number: int, *, whole: bool = False) -> None:
        outdated, sample = self._outdated.get(number), self._samples.get(number)
        if not outdated or sample is None or not sample.is_current:
            return
        history, tagging, tallies = self._history, sample.epoch_entries.epoch.tagging, sample.tag_tallies
        known = self._of(number) or _Weighed(tagging, [Evidence()] * len(tallies), [{}] * len(tallies))
        self._weighed[number] = weighed = _Weighed(tagging, list(known.evidence), list(known.ratios))
        earlier, steady = self._of(history.reference_of(number)), history.is_steady(number)
        of_all = history.evidence(number)
        shared_steps, dropouts = of_all.steps, (of_all.start.dropouts, of_all.end.dropouts)
        is_open = sample.epoch_entries.epoch.end_frame is None
        for tag in list(outdated)[: TAGS_A_LOOK if is_open and not whole else None]:
            del outdated[tag]
            alike = earlier is not None and earlier.tagging == tagging
            lessons = earlier.evidence[tag].lessons if earlier and alike else history.lessons_before(number)
            # A step that shows in all frames is each tag's too, though one tag alone may be too thin to find it.
            places = np.array([step.place for step in shared_steps])
            own = (
                it
                for it in known.evidence[tag].steps
                if (abs(places - it.place) * sample.epoch_entries.slice_s > 1).all()
            )
            lossy = with_own_loss(tallies[tag], sample.tallies)
            tables = sample.kept, lossy, sent_with(sample.sent, tag)
            steps = sorted([*shared_steps, *own], key=lambda step: step.place)
            evidence = weigh_kept(
                *tables,
                lessons,
                steps,
                sample.epoch_entries.slice_s,
                steady=steady,
                bound=history.upset_bound(number),
            )
            # An upset of one tag may not show in all frames.
            if any(jump.held_s and (jump.sudden or jump.chance < RARE_CHANCE) for jump in evidence.jumps):
                history.learn_from(number, evidence)
            weighed.evidence[tag] = evidence.with_dropouts(*dropouts)
            if steady and 0 < tag < len(tagging.names):
                weighed.ratios[tag] = tag_ratios(lossy, with_own_loss(tallies[0], sample.tallies))


def judged_tags(
    number: int, overall: Verdict, last: Sequence[TagResult], *, shown: TagReview, judging: TagReview
) -> list[TagResult]:
    """The figures of one review with the verdicts of another, or of the same. The `last` calls may stand."""
    figures, verdicts = shown.figures(number, last), judging.verdicts(number, overall, last)
    return [replace(tag, verdict=verdicts.get(tag.name, tag.verdict)) for tag in figures]
