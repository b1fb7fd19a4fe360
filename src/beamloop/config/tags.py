"""`[tags]`: which kinds of frame are counted apart, such as those with and without a pump laser."""

import re

from beamloop.config.section import Section
from beamloop.errors import InputError
from beamloop.model.tags import MAX_NAME_CHARS, MAX_TAGS, UNTAGGED, Tagging, TagSource

MAX_PATTERN = 1024
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.+-]*")


class TagsConfig(Section, frozen=True):
    """Tags mark kinds of frame that are counted apart, such as those with and without a pump laser."""

    names: tuple[str, ...] = ()
    """2 to 64 names, each of up to 24 letters, digits and `_.+-`. The other tags are compared with the first. With more
    than eight, tags get counts but no verdicts."""
    by: TagSource | None = None
    """What gives a frame its tag: the sender, or the place of its frame number or slot in `pattern`."""
    pattern: tuple[str, ...] = ()
    """The tags of the frame or slot numbers 0, 1, 2 and so on, which then repeat. It may be 1,024 long. By default, the
    `names` take turns."""

    def __post_init__(self) -> None:
        if not (self.names or self.by or self.pattern):
            return
        if not 2 <= len(set(self.names)) == len(self.names) <= MAX_TAGS:
            raise InputError(f'[tags] needs 2 to {MAX_TAGS} different `names`, such as ["off", "on"].')
        for name in self.names:
            if not _NAME.fullmatch(name) or len(name) > MAX_NAME_CHARS or name == UNTAGGED:
                raise InputError(
                    f"{name!r} cannot name a tag. Use up to {MAX_NAME_CHARS} of A-Z, a-z, 0-9 and _.+-, begin with a "
                    f"letter or a digit, and do not use {UNTAGGED!r}."
                )
        if self.by is None:
            raise InputError('[tags] needs `by`: "frame" or "slot" for a repeating pattern, or "sender".')
        if self.pattern and self.by == "sender":
            raise InputError('A `pattern` of tags goes with by = "frame" or "slot", and not with "sender".')
        if self.pattern and (odd := set(self.pattern) ^ set(self.names)):
            raise InputError(f"`pattern` and `names` must hold the same tags, and only one has {min(odd)!r}.")
        if len(self.pattern) > MAX_PATTERN:
            raise InputError(f'A `pattern` may be {MAX_PATTERN} tags long. For more, use by = "sender".')

    @property
    def tagging(self) -> Tagging:
        if self.by is None or self.by == "sender":
            return Tagging(self.names)
        return Tagging(self.names, self.by, tuple(map(self.names.index, self.pattern or self.names)))
