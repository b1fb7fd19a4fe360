"""The binary sections of a CBF file. FabIO expands the usual compression, and CBFlib all the others."""

import base64
import hashlib
import re
from collections.abc import Iterator
from importlib.util import find_spec
from typing import Any

import numpy as np

from beamloop.errors import InputError, require
from beamloop.science.reduction.photons import Array

BOUNDARY, START = b"--CIF-BINARY-FORMAT-SECTION--", b"\x0c\x1a\x04\xd5"
_BYTE_OFFSET = "x-CBF_BYTE_OFFSET"
_TYPE = re.compile(r"(unsigned|signed) (8|16|32|64)-bit (integer|real)")


class Section:
    """The header of one array."""

    def __init__(self, text: str) -> None:
        self._text = text
        self.compression = self.field("conversions") or "x-CBF_NONE"
        kind = _TYPE.match(self.field("X-Binary-Element-Type") or "unsigned 32-bit integer")
        sizes = [self.field(f"X-Binary-Size-{axis}-Dimension") for axis in ("Third", "Second", "Fastest")]
        if not kind or not all(size.isdigit() and int(size) for size in sizes[1:]):
            raise InputError("its array has no size, or pixels of an unknown type.")
        self.dtype = np.dtype(
            f"{'f' if kind[3] == 'real' else kind[1][0].replace('s', 'i')}{int(kind[2]) // 8}"
        )
        self.shape = max(int(sizes[0] or 1), 1) * int(sizes[1]), int(sizes[2])

    def field(self, key: str) -> str:
        found = re.search(rf'{key}\s*[:=]\s*"?([^"\r\n;]*)', self._text, re.IGNORECASE)
        return found[1].strip() if found else ""


def read_arrays(content: bytes) -> list[Array]:
    """In the file's order. The layers of an array of three dimensions are stacked along its rows."""
    sections = list(_sections(content))
    if not sections or len({(it.shape, it.dtype) for it, _ in sections}) > 1:
        raise InputError("it holds no array, or arrays of different sizes or types.")
    if all(section.compression.lower() == _BYTE_OFFSET.lower() for section, _ in sections):
        expand = require("fabio.compression", "files").decByteOffset
        arrays = [expand(payload, it.shape[0] * it.shape[1], it.dtype) for it, payload in sections]
    elif find_spec("pycbf"):
        arrays = list(_expand_with_cbflib(content, [section for section, _ in sections]))
    else:
        raise InputError(
            f"its compression is {sections[0][0].compression}, which needs the package pycbf. "
            f"Install that, or convert the file to {_BYTE_OFFSET} with CBFlib's cif2cbf."
        )
    if any(array.size != it.shape[0] * it.shape[1] for array, (it, _) in zip(arrays, sections, strict=True)):
        raise InputError("it holds fewer pixels than its header says. Copy the file again.")
    return [
        np.require(array, it.dtype, "W").reshape(it.shape)
        for array, (it, _) in zip(arrays, sections, strict=True)
    ]


def _sections(content: bytes) -> Iterator[tuple[Section, bytes]]:
    end = 0
    while (start := content.find(START, end)) >= 0:
        section = Section(content[content.rfind(BOUNDARY, end, start) : start].decode("latin-1"))
        start += len(START)
        end = start + int(section.field("X-Binary-Size") or 0)
        if end > len(content):
            raise InputError("it ends in the middle of its pixels. Copy the file again.")
        payload = content[start:end]
        if (stated := section.field("Content-MD5")) and base64.b64decode(stated) != hashlib.md5(
            payload, usedforsecurity=False
        ).digest():
            raise InputError("its pixels do not match their checksum. Copy the file again.")
        yield section, payload


def _expand_with_cbflib(content: bytes, sections: list[Section]) -> Iterator[Array]:
    pycbf = require("pycbf", "files")
    handle: Any = pycbf.cbf_handle_struct()
    try:
        handle.read_buffer(content, pycbf.MSG_NODIGEST | pycbf.CBF_PARSE_WIDE)
        handle.find_category("array_data")
        handle.find_column("data")
        for row, section in enumerate(sections):
            handle.select_row(row)
            is_real = section.dtype.kind == "f"
            expanded = handle.get_realarray_as_string() if is_real else handle.get_integerarray_as_string()
            yield np.frombuffer(expanded, section.dtype)
    except Exception as error:  # pycbf has no error type of its own.
        raise InputError(f"CBFlib cannot expand its {sections[0].compression} pixels ({error}).") from None
