"""The images that lie beside a dataset of frames, as in CXI files: a mask, and each pixel's gain stage."""

from collections.abc import Collection
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from beamloop.adapters.files import nexus
from beamloop.adapters.files.fields import Fields, refusal
from beamloop.adapters.files.frame_file import flagged
from beamloop.adapters.files.series import Series, Stack
from beamloop.errors import InputError
from beamloop.science.reduction.photons import Array

_STAGE_SHIFT = 14


class _Convention(NamedTuple):
    """What a writer's mask means. A pixel that has only bits of neither kind makes the mask unusable."""

    rejecting_bits: int
    harmless_bits: int = 0
    marks_good: bool = False  # Then it has no bits, and 0 rejects a pixel.


_SWISSFEL = _Convention(0, marks_good=True)
# The harmless ones say where Cheetah sought and found peaks, and what it has corrected.
_CHEETAH = _Convention(0x16DF, 0xE920)
_EUROPEAN_XFEL = _Convention(0xFFBF_FFFF, 1 << 22)  # That bit marks the wide pixels at a chip's edge.
_OTHER_WRITER = _Convention(0x06FF)


def groups_beside(file: Any, frames: str) -> list[Any]:
    """The groups that hold this dataset: the one in its path, and any CXI detector whose `data` it is."""
    instrument = file.get(f"/{frames.strip('/').partition('/')[0]}/instrument_1")
    members = filter(nexus.is_group, instrument.values()) if nexus.is_group(instrument) else ()
    parent = file[frames.rpartition("/")[0] or "/"]
    return [parent, parent.get("meta"), *(it for it in members if it.get("data") == file[frames])]


class Companions:
    """The fields that accompany the frames of one stack, in an open file.

    Masks among `handled` are applied by somebody else.
    """

    def __init__(
        self, file: Any, series: Series, stack: Stack, ignored: Collection[str], handled: list[Any]
    ) -> None:
        self.stack, self._series, self._frames = stack, series, file[stack.name]
        fields = Fields(groups_beside(file, stack.name), ignored)
        masks = [it for it in dict.fromkeys(fields.all("(pixel_)?mask")) if it.ndim >= 2]
        self.has_mask = bool(masks)
        self._masks = {it: _convention_of(it) for it in masks if it not in handled}
        self._fixed: dict[Any, Array] = {}
        # Corrected frames may keep their stages too, but only raw ones are unsigned words.
        is_raw = self._frames.dtype.kind == "u" and self._frames.dtype.itemsize > 1
        self._stages = next((it for it in fields.all("gain") if is_raw and self._is_for_each_frame(it)), None)
        # The dataset, if any, which shows that the frames are raw words of several gain stages.
        self.sign_of_stages = self._stages
        if self._stages is None and self._frames.dtype == np.uint16:
            self.sign_of_stages = fields.first("daq_rec")
        self.absent = fields.absent

    def doubted_masks(self, numbers: list[int]) -> list[InputError]:
        """A refusal for each unknown writer's mask that hides most pixels in all these frames. It may mark good ones.

        Raises `InputError` for one that has unknown bits in any of them.
        """
        return [
            refusal(mask, "hides most pixels if 0 marks the good ones", _name_it(mask))
            for mask, convention in self._masks.items()
            if convention == _OTHER_WRITER and self._least_hidden(mask, numbers) > 0.5
        ]

    def _least_hidden(self, mask: Any, numbers: list[int]) -> float:
        each = numbers if self._is_for_each_frame(mask) and len(mask) > 1 else numbers[:1]
        return min(float(self._rejected(mask, it).mean()) for it in each)

    def apply(self, frame: Array, number: int) -> Array:
        """The stack's frame of this number, with its gain stages in the top two bits and its masked pixels flagged."""
        if self._stages is not None:
            frame = self._with_stages(frame, self._image(self._stages, number))
        for mask in self._masks:
            frame = flagged(frame, self._rejected(mask, number))
        return frame

    def _with_stages(self, frame: Array, stages: Array) -> Array:
        if (stages == 2).any() and not self._stages_are_bits:
            stages = np.where(stages == 2, 3, stages)
        top_bits, is_flag = frame >> _STAGE_SHIFT, frame == np.iinfo(frame.dtype).max
        if not ((np.isin(stages, range(4)) & ((top_bits == 0) | (top_bits == stages))) | is_flag).all():
            problem = "does not hold the stages 0 to 3 of 14-bit values, as a JUNGFRAU's would"
            raise refusal(self._stages, problem, "Give corrected frames")
        return frame.astype(np.uint16) | stages.astype(np.uint16) << _STAGE_SHIFT

    @cached_property
    def _stages_are_bits(self) -> bool:
        """Whether the third stage is written as 3, as the detector sends it. Then 2 marks a fault."""
        return any((self._image(self._stages, it) == 3).any() for it in range(self.stack.written.count))

    def _rejected(self, mask: Any, number: int) -> Array:
        if mask in self._fixed:
            return self._fixed[mask]
        bits, convention = self._image(mask, number).astype(np.uint32), self._masks[mask]
        bad: Array = bits == 0 if convention.marks_good else bits & convention.rejecting_bits != 0
        unknown = int(np.bitwise_or.reduce(bits[~bad])) & ~convention.harmless_bits
        if unknown and not convention.marks_good:
            raise refusal(mask, f"has the bits {unknown:#x}, whose meaning varies", _name_it(mask))
        if not self._is_for_each_frame(mask):
            self._fixed[mask] = bad
        return bad

    def _is_for_each_frame(self, dataset: Any) -> bool:
        return bool(dataset.ndim == self._frames.ndim and dataset.shape[1:] == self._frames.shape[1:])

    def _image(self, dataset: Any, number: int) -> Array:
        axes, shape = self._series.axes, self._series.shape
        if self._is_for_each_frame(dataset):
            image = axes.read(dataset, number if len(dataset) > 1 else 0)
        elif dataset.shape == self.stack.written.frame_shape:
            image = axes.flat(dataset[()])
        else:
            image = dataset[()].reshape(-1, dataset.shape[-1]) if dataset.size == np.prod(shape) else dataset
        if image.shape != shape:
            raise refusal(dataset, f"has shape {dataset.shape}, but the frames have {shape}", "Correct it")
        return image


def _convention_of(mask: Any) -> _Convention:
    """Recognises the mask's writer by a field that it always writes."""
    if "conversion_factor" in mask.parent and mask.name.endswith("/pixel_mask"):
        return _SWISSFEL
    if "cheetah" in mask.file:
        return _CHEETAH
    if "trainId" in mask.parent or "entry_1/trainId" in mask.file:
        return _EUROPEAN_XFEL
    return _OTHER_WRITER


def _name_it(mask: Any) -> str:
    return f"Say what it means in the geometry, with `mask = {mask.name}`, `mask_good` and `mask_bad`"
