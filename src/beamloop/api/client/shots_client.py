"""The client's calls about single shots. NumPy is imported only by those that need it."""

import math
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any
from urllib.parse import urlencode

import msgspec

from beamloop.api.client.quality_client import through_takeover
from beamloop.api.client.transport import Answer, Transport, decoded, refusal
from beamloop.errors import InputError, Unreachable
from beamloop.model.shot_documents import (
    LACKS_NEWEST,
    MOST_KEYS_SHOWN,
    FramePiece,
    ShotMap,
    TableEnd,
    ValuesSaved,
)

if TYPE_CHECKING:
    import numpy.typing as npt

_NUMBERS_A_REQUEST = 2400  # A request may have 64 KiB, and a number takes at most 25 bytes.

_EXACT_AS_FLOAT = 1 << 53

Epochs = int | range | None


class ShotCalls:
    """The part of `Client` that is about single shots. `epochs` is a number or a range of them.

    By default it is the newest steady epoch that has frames.
    """

    _transport: Transport

    def _request(self, path: str, body: bytes | None = None) -> Answer:
        """Each of them is safe to repeat, as when an edge node has just died."""
        return through_takeover(partial(self._transport.request, path, body), math.inf)

    def frames(
        self, epochs: Epochs = None, *, first_frame: int = 0, end_frame: int | None = None
    ) -> "dict[str, npt.NDArray[Any]]":
        """Every saved frame, blanks included, as columns that `pandas.DataFrame` takes.

        A missing value is NaN, or masked in a column of integers. It warns if it may lack saved frames.
        """
        path = _path("frames", epochs, first_frame=first_frame, end_frame=end_frame)
        pieces = through_takeover(lambda: list(_pieces_in(self._transport.request(path))), math.inf)
        if silent := sorted({name for it in pieces for name in it.silent}):
            words = (
                f"The table lacks any frames and values that only the silent nodes {', '.join(silent)} hold."
            )
            warnings.warn(words, stacklevel=2)
        if any(it.lacks_newest for it in pieces):
            warnings.warn(LACKS_NEWEST, stacklevel=2)
        return _table_of(pieces)

    def map(
        self, x: str, y: str = "", epochs: Epochs = None, *, x_bins: str | int = 200, y_bins: str | int = 200
    ) -> ShotMap:
        """Hit rate and yield over one or two values, of all frames that were saved before the call.

        Bins are their greatest number, "LOW:HIGH:COUNT", or edges with commas between.
        """
        path, began_s = _path("map", epochs, x=x, y=y, x_bins=x_bins, y_bins=y_bins), time.monotonic()
        while True:
            found = decoded(self._request(path), ShotMap)
            if found.age_s is not None and found.age_s <= time.monotonic() - began_s:
                return found

    def add_values(self, values: Mapping[str, "npt.ArrayLike"], *, run: int | None = None) -> None:
        """Save values that did not come with their frames, before or after those. It is safe to repeat.

        `values` are columns of one length, such as a DataFrame's. One of them says which shots they belong to:
        `frame`, which needs the `run`, or else `pulse_id`. None and NaN leave a value as it is, and of two lines for
        one shot the later counts. It warns if it cannot be known which shot a pulse id means.
        """
        columns = {name: _listed(values[name]) for name in values}
        if (by := "frame" if "frame" in columns else "pulse_id") not in columns:
            raise InputError(
                "One column must be `frame` or `pulse_id`, to say which shots the values belong to."
            )
        keys, step = columns.pop(by), _NUMBERS_A_REQUEST // (len(columns) + 1)
        if any(len(it) != len(keys) for it in columns.values()):
            raise InputError(f"Every column must have {len(keys):,} numbers, as `{by}` has.")
        if not keys:
            return
        call, n_shown = {"by": by, "run": None if run is None else int(run)}, min(len(keys), MOST_KEYS_SHOWN)
        shown = [keys[(len(keys) - 1) * it // max(n_shown - 1, 1)] for it in range(n_shown)]
        answer = self._request("/api/v1/values/turn", _encoded(call | {"keys": shown}))
        if answer.status not in (200, 404, 405):  # An API process of release 0.7.0 gives no turns.
            raise refusal(answer)
        turn, unclear = answer.body if answer.status == 200 else b"", 0
        for part, first in enumerate(range(0, len(keys), step)):
            some = {name: it[first : first + step] for name, it in columns.items()}
            body = _encoded(call | {"keys": keys[first : first + step], "values": some})
            path = f"/api/v1/values?{urlencode({'turn': turn, 'part': part})}"
            unclear += decoded(self._request(path, body), ValuesSaved).unclear
        if unclear:
            warnings.warn(
                f"{unclear:,} of these pulse ids may belong to several shots, so no shot got their values. Give "
                "those by `frame`, with the `run`.",
                stacklevel=2,
            )


def _encoded(body: object) -> bytes:
    try:
        return msgspec.json.encode(body, enc_hook=_plain)
    except TypeError as error:
        raise InputError(f"Values must be numbers. {error}") from None


def _listed(column: Any) -> list[Any]:
    """A column's own `tolist` keeps large integers whole beside gaps, which an array of floats would not."""
    plain = column.tolist() if hasattr(column, "tolist") else column
    return [*plain] if isinstance(plain, Iterable) else [plain]


def _plain(number: Any) -> Any:
    """For NumPy's numbers in a list, and for the gaps of pandas."""
    if repr(number) == "<NA>":
        return None
    if not hasattr(number, "item"):
        raise TypeError(f"One is {number!r}.")
    return number.item()


def _path(route: str, epochs: Epochs, **query: object) -> str:
    if isinstance(epochs, range):
        if epochs.step != 1 or not epochs:
            raise InputError(f"{epochs} must hold consecutive epochs, and at least one.")
        query |= {"epoch": epochs[0], "last_epoch": epochs[-1]}
    else:
        query["epoch"] = epochs
    return f"/api/v1/{route}?{urlencode({key: it for key, it in query.items() if it is not None})}"


def _pieces_in(answer: Answer) -> Iterator[FramePiece]:
    if answer.status != 200:
        raise refusal(answer)
    body = memoryview(answer.body)
    while body:
        end = 4 + int.from_bytes(body[:4], "little")
        if error := msgspec.msgpack.decode(body[4:end], type=TableEnd).error:
            raise Unreachable(error)
        yield msgspec.msgpack.decode(body[4:end], type=FramePiece)
        body = body[end:]


def _table_of(pieces: list[FramePiece]) -> "dict[str, npt.NDArray[Any]]":
    import numpy as np

    from beamloop.model.values import MISSING_INT

    parts = [{name: np.frombuffer(data, kind) for name, (kind, data) in it.columns.items()} for it in pieces]
    sizes = [len(it["frame"]) for it in parts]
    table = {name: np.repeat([getattr(it, name) for it in pieces], sizes) for name in ("epoch", "run")}
    for name in {name: None for part in parts for name in part}:
        if name == "tag":
            if any(it.tags for it in pieces):
                names = (np.array(it.tags or [None], object) for it in pieces)
                table[name] = np.concatenate(
                    [its[part[name]] for its, part in zip(names, parts, strict=True)]
                )
            continue
        columns = [
            part.get(name, np.full(size, MISSING_INT)) for part, size in zip(parts, sizes, strict=True)
        ]
        table[name] = column = np.concatenate(columns)
        if any(it.dtype == np.int64 and (it == MISSING_INT).any() for it in columns):
            gaps = column == MISSING_INT
            if column.dtype.kind == "f":
                table[name] = np.where(gaps, np.nan, column)
            else:
                # pandas makes floats of masked integers, unless they are Python's own.
                is_large = (abs(column[~gaps]) > _EXACT_AS_FLOAT).any()
                table[name] = np.ma.array(column.astype(object) if is_large else column, mask=gaps)
    return table
