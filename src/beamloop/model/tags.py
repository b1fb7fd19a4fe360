"""The tag of a frame, such as laser on or off. It is a function of the frame's row and its epoch's `Tagging`."""

from typing import TYPE_CHECKING, Literal

import msgspec

if TYPE_CHECKING:
    from beamloop.model.records import Table

MAX_TAGS, MAX_NAME_CHARS = 64, 24
# With more, tags are counted, merged and exported, but get no intervals or verdicts. Those would cost the ledger 12 kB
# a second for each tag, and delay every result: see journal/shot-values.md.
MOST_JUDGED_TAGS = 8
UNTAGGED = "untagged"  # For frames whose tag is not known, or is a number that has no name.

TagSource = Literal["sender", "frame", "slot"]


class Tagging(msgspec.Struct, frozen=True, omit_defaults=True):
    """How an epoch's frames get their tags. A tag is a place in `labels`. Without names, no tags are in use."""

    names: tuple[str, ...] = ()
    by: TagSource = "sender"
    pattern: tuple[int, ...] = ()  # The tags of the frame or slot numbers 0, 1, 2 and so on, repeated.
    may_lack: bool = False  # A gateway may not know a frame's place in the pattern.

    @property
    def labels(self) -> tuple[str, ...]:
        return (
            (*self.names, UNTAGGED) if self.names and (self.by == "sender" or self.may_lack) else self.names
        )

    @property
    def is_judged(self) -> bool:
        return len(self.names) <= MOST_JUDGED_TAGS

    def of(self, rows: "Table") -> "Table":
        """The tag of each ROW, as a byte. All 0 if no tags are in use."""
        # Commands such as `status` read epochs, and must start without numpy.
        import numpy as np

        from beamloop.model.records import JOIN_IN_DOUBT, PHASE_UNKNOWN, sent_tags

        if not self.names:
            return np.zeros(len(rows), np.uint8)
        if self.by == "sender":
            return np.asarray(np.minimum(sent_tags(rows), np.uint8(len(self.names))))
        tags = np.asarray(np.array(self.pattern, np.uint8).take(rows[self.by] % len(self.pattern)))
        if self.may_lack:
            sent = sent_tags(rows)
            tags[(sent == PHASE_UNKNOWN) | (sent == JOIN_IN_DOUBT)] = len(self.names)
        return tags

    def captured(self, first_frame: int, end_frame: int) -> list[int] | None:
        """How many of these frames each tag has. None if only a frame's own record can tell its tag."""
        if self.by != "frame":
            return None
        size, counts = len(self.pattern), [0] * len(self.labels)
        for place, tag in enumerate(self.pattern):
            counts[tag] += (end_frame - 1 - place) // size - (first_frame - 1 - place) // size
        return counts
