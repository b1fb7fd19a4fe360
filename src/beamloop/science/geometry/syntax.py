"""The lines of a `.geom` file, sorted by what they describe. Every value keeps its line, for messages.

A panel key without a panel name sets a default, which a panel copies when it is first mentioned.
"""

import math
import re
from dataclasses import dataclass, field
from typing import NamedTuple

from beamloop.errors import InputError
from beamloop.science.geometry.panel import Vector

FILE_WIDE = frozenset(
    {"photon_energy", "wavelength", "electron_voltage", "bandwidth", "photon_energy_scale"}
    | {"clen", "detector_shift_x", "detector_shift_y", "scanv_beamxy"}
)
OLD_NAMES = {
    "photon_energy_bandwidth": "bandwidth",
    "mask": "mask0_data",
    "mask_file": "mask0_file",
    "mask_good": "mask0_goodbits",
    "mask_bad": "mask0_badbits",
}
_NUMBER = r"[-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?"
_QUANTITY = re.compile(rf"({_NUMBER})\s*([^\d\s.,]*)")
_TERM = re.compile(r"([-+]?)((?:\d+(?:\.\d*)?|\.\d+)(?:e[-+]?\d+)?)?([xyz])")
_MAX_MAGNITUDE = 1e12
_MAX_REPEATS = 16
# These keep the time that any text takes in proportion to its length.
MAX_PANELS = 1024
_MAX_KEYS = 256
_GROUPS = "group_", "rigid_group_"  # Only programs that refine a geometry use them, and there may be many.


class LineError(InputError):
    """An error that quotes a line. `unquoted` is for those who have not seen the file."""

    def __init__(self, line: int, content: str, problem: str) -> None:
        super().__init__(f"line {line} (`{content}`): {problem}")
        self.unquoted = f"line {line}: {problem}"


class Entry(NamedTuple):
    line: int
    key: str
    value: str

    def error(self, problem: str) -> InputError:
        return LineError(self.line, f"{self.key[:80]} = {self.value[:80]}", problem)

    def quantity(self, units: dict[str, float]) -> float:
        """The number times its unit's factor. The key "" gives the factor for a bare number."""
        if not (match := _QUANTITY.fullmatch(self.value)):
            raise self.error("expected one number, with a point for decimals.")
        value = float(match[1]) * self.factor(match[2], units)
        if not abs(value) < _MAX_MAGNITUDE:
            raise self.error("the number is too large.")
        return value

    def factor(self, unit: str, units: dict[str, float]) -> float:
        for name, factor in units.items():
            if name.casefold() == unit.casefold():
                return factor
        known = " or ".join(name for name in units if name)
        raise self.error(f"give the unit as {known}." if known else "this value takes no unit.")

    def number(self) -> float:
        return self.quantity({"": 1.0})

    def positive(self, units: dict[str, float] | None = None) -> float:
        if (value := self.quantity(units or {"": 1.0})) < 1 / _MAX_MAGNITUDE:
            raise self.error("the value must be above zero.")
        return value

    def whole(self) -> int:
        value = int(self.value, 16) if re.fullmatch(r"0[xX][\da-fA-F]{1,16}", self.value) else self.number()
        if value < 0 or value != int(value):
            raise self.error("expected a whole number, zero or more.")
        return int(value)

    def switch(self) -> bool:
        word = self.value.lower()
        return word == "true" if word in ("true", "false") else self.number() != 0

    def direction(self) -> Vector:
        text = "".join(self.value.lower().split())
        terms: list[re.Match[str]] = []
        while term := _TERM.match(text, terms[-1].end() if terms else 0):
            terms.append(term)
        steps = {term[3]: float(term[1] + (term[2] or "1")) for term in terms}
        readable = 0 < len(steps) == len(terms) and terms[-1].end() == len(text)
        if not readable or not 0.1 < math.hypot(*steps.values()) < 10:
            raise self.error("expected a step of about one pixel, such as `+0.002x -0.999y`.")
        return steps.get("x", 0.0), steps.get("y", 0.0), steps.get("z", 0.0)


Keys = dict[str, list[Entry]]
"""Every value that a key was given, in order. The last one counts, except for flags, which accumulate."""


@dataclass
class Sections:
    file_wide: Keys = field(default_factory=dict)
    panels: dict[str, Keys] = field(default_factory=dict)
    bad_regions: dict[str, Keys] = field(default_factory=dict)
    groups: list[Entry] = field(default_factory=list)
    late_defaults: Keys = field(default_factory=dict)  # Set after the last panel's first mention.


def split_sections(text: str) -> Sections:
    sections, defaults, known = Sections(), Keys(), set[str]()
    for number, line in enumerate(text.splitlines(), 1):
        if not (content := re.split(r";|(?:^|\s)#", line)[0].strip()):
            continue
        full_key, equals, value = (part.strip() for part in content.partition("="))
        if not equals or not full_key:
            raise LineError(number, content[:80], "expected `key = value`. Comments start with `;`.")
        name, slash, key = (part.strip() for part in full_key.rpartition("/"))
        key = OLD_NAMES.get(key.lower(), key.lower())
        if slash and not re.fullmatch(r"[^\s/]+", name):
            raise Entry(number, full_key, value).error("a panel's name is one word, followed by one `/`.")
        if " " in key or not (name + key).isprintable():
            raise Entry(number, full_key, value).error("a key is one word of visible characters.")
        if not slash and key.startswith(_GROUPS):
            sections.groups.append(Entry(number, full_key, value))
            continue
        known.add(key)
        if len(known) > _MAX_KEYS or len(sections.panels) > MAX_PANELS:
            problem = f"a geometry has at most {MAX_PANELS} panels, and {_MAX_KEYS} different keys for them."
            raise Entry(number, full_key, value).error(problem)
        if not slash and key in FILE_WIDE:
            sections.file_wide.setdefault(key, []).append(Entry(number, full_key, value))
            continue
        if not slash:
            targets = [defaults, sections.late_defaults]
        elif name.startswith("bad"):
            targets = [sections.bad_regions.setdefault(name, {})]
        else:
            if name not in sections.panels:
                sections.panels[name] = dict(defaults)
                sections.late_defaults = {}
            targets = [sections.panels[name]]
        for keys in targets:
            earlier, entry = keys.get(key, []), Entry(number, full_key, value)
            if key.startswith("flag_") and len(earlier) == _MAX_REPEATS:
                raise entry.error(f"a panel takes at most {_MAX_REPEATS} such flags. Use a range.")
            keys[key] = [*earlier[1 - _MAX_REPEATS :], entry]
    return sections
