"""The epoch map: which setting was in force for which frames.

Epochs are numbered from 0 without gaps, and those of one run tile its frames. The map is final below the watermark,
and a new boundary never lies below it.
"""

from typing import Literal

import msgspec

from beamloop.model.clock_time import FrameTimes
from beamloop.model.header import DetectorHeader
from beamloop.model.indexing import NO_CELL, Indexing
from beamloop.model.setups import Setup
from beamloop.model.tags import Tagging
from beamloop.model.writer_times import WriterTimes

WITHOUT_A_MOVE = ("restart", "late", "leap")  # These causes of an epoch are the detector's, and move no knob.

SCREENING = 4  # The rules of new experiments. Raise it with any change of what a stored row is found to be.
LEAST_SCREENING = 2  # An older experiment goes on with these, which every build in a rolling restart knows.


class Wait(msgspec.Struct, frozen=True, omit_defaults=True):
    """How long one move of a knob may upset the jet, by what was declared or measured when it was made."""

    upset_s: float | None = None  # None if it was neither.
    moves: int = 0  # Those on which a measurement rests. 0 for a declaration.
    ago_s: float = 0.0  # At least so much time lies between the move's end and the first frame of the epoch.


class Epoch(msgspec.Struct, frozen=True):
    number: int
    kind: Literal["steady", "transition"]
    run: int
    first_frame: int
    end_frame: int | None  # None while the epoch is open.
    setting: dict[str, float | str]
    reduction: int = 0  # Rows of another version are counted, but stay out of verdicts.
    cell: str = (
        ""  # The text of the sample's cell file, or `NO_CELL`. Empty: the one that the cluster file names.
    )
    cause: str = ""  # The id of the command behind it, or "start", "hand", "restart", "late".
    warnings: tuple[str, ...] = ()
    # A run's last transition, if the counter did not see that run end. Frames beyond `end_frame` may still join it.
    open_ended: bool = False
    # The largest relative error of resolution that could follow if the detector's header is right about distance, beam
    # centre and pixel size, and the epoch is wrong. 0 if they agree, or if there is no header.
    resolution_doubt: float = 0.0
    header: DetectorHeader | None = None  # Of this run's series, if the detector gave one.
    header_knob_mm: float | None = None  # Where the knob `distance_mm` stood when that header was written.
    frame_times: FrameTimes = ()
    setup: Setup | None = None  # None if a release before 0.3 opened it.
    # A transition in which `distance_mm` or `photon_ev` may have differed from its setting.
    distance_unknown: bool = False
    # A transition in which the counter leapt. It may span any number of frames, most of which never existed.
    leap: bool = False
    indexing: Indexing = Indexing()  # The newest version, whose cell is `cell`.
    superseded: tuple[tuple[Indexing, str], ...] = ()  # The versions before it, each with its cell.
    tagging: Tagging = Tagging()
    # The rules by which its frames are screened, so that later ones change no count. Older epochs are stored without.
    screening: int | msgspec.UnsetType = msgspec.UNSET
    rate_hz: float | None = None  # The measured frame rate. None if it is the cluster file's `rate_hz`.
    by_hand: tuple[str, ...] = ()  # The knobs that had changed without a command when its setting settled.
    header_knob_ev: float | msgspec.UnsetType = msgspec.UNSET  # Like `header_knob_mm`, for `photon_ev`.
    # A transition for frames that turned up after the map had passed them. It is closed, and never the newest epoch.
    out_of_turn: bool | msgspec.UnsetType = msgspec.UNSET
    cell_given_in: int | msgspec.UnsetType = msgspec.UNSET  # From the `Revision` that gave it `cell`.
    # By knob, of its newest move, for as long as that could matter. Releases up to 0.7.0 stored none.
    waits: dict[str, Wait] | msgspec.UnsetType = msgspec.UNSET

    @property
    def place(self) -> tuple[int, int]:
        """Where it begins in the order of all frames. Those that are not `out_of_turn` are numbered in that order."""
        return self.run, self.first_frame

    @property
    def screening_rules(self) -> int:
        return 0 if self.screening is msgspec.UNSET else self.screening

    @property
    def rechecks(self) -> bool:
        """Whether frames that screening takes for salt or ice are indexed too, and are hits if they have a lattice."""
        return self.screening_rules >= 2

    @property
    def has_cell(self) -> bool:
        return self.cell != NO_CELL

    def at_version(self, version: int) -> "Epoch":
        """As it was before any later version."""
        if version >= len(self.superseded):
            return self
        indexing, cell = self.superseded[version]
        return msgspec.structs.replace(
            self, indexing=indexing, cell=cell, superseded=self.superseded[:version]
        )


class Watermark(msgspec.Struct, frozen=True):
    run: int
    frame: int  # Frames below this have their final epoch. Earlier runs are final throughout.
    captured: int  # The detector's counter: one more than the number of its newest frame.
    lag_s: float  # Upper bound on the age of that reading when it was sent to the store.
    beat: int  # Rises with every commit, also while the detector is idle.
    readback: dict[str, float | str] = {}  # During a transition: where the knobs are, if they answer.
    # The counter's latest late frames lie below this one. They may be `late_s` older than `lag_s` says.
    late_below: int = 0
    late_s: float = 0.0
    # The run and number of the oldest frame that a gateway may yet save, however old it is.
    unsaved_from: tuple[int, int] | None = None
    targets: dict[str, float | str] = {}  # During a transition: those of the command under way.
    times: WriterTimes | None = None  # Of its commit. `lag_s` holds as of their `made_s`, or later.
