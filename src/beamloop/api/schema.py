"""Joins FastAPI to msgspec, so that one definition of each document serves the code and /openapi.json."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Any

import msgspec
from fastapi import FastAPI, Response
from fastapi.responses import StreamingResponse

from beamloop.api.documents import Problem

_REFERENCE = "#/components/schemas/{name}"


def as_json(value: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(value), status, media_type="application/json")


async def as_json_list(pieces: AsyncIterator[Sequence[object]]) -> Response:
    """One list of the pieces' items. A long one is made and sent in pieces, so that other viewers do not wait."""
    first, second = await anext(pieces, None) or (), await anext(pieces, None)
    if second is None:
        return as_json(first)

    async def parts() -> AsyncIterator[bytes]:
        yield (start := msgspec.json.encode([*first, *second])[:-1])
        has_items = start != b"["
        async for items in pieces:
            if items:
                yield b"," * has_items + msgspec.json.encode(items)[1:-1]
                has_items = True
            await asyncio.sleep(0)
        yield b"]"

    return StreamingResponse(parts(), media_type="application/json")


def problem(status: int, detail: str) -> Response:
    return as_json(Problem(detail), status)


class Routes:
    """Declares routes below /api/v1 together with the documents that they take and give."""

    def __init__(self, app: FastAPI) -> None:
        self.app = app
        self._components: dict[str, Any] = {}
        app.openapi = self._document  # type: ignore[method-assign]

    def get(self, path: str, gives: object, media_type: str = "application/json") -> Callable[[Any], Any]:
        responses = {200: self._content(gives, media_type), "default": self._content(Problem)}
        return self.app.get(f"/api/v1{path}", response_class=Response, responses=responses)  # type: ignore[arg-type]

    def post(self, path: str, takes: object, gives: dict[int, object]) -> Callable[[Any], Any]:
        return self.app.post(
            f"/api/v1{path}",
            response_class=Response,
            responses={"default": self._content(Problem)} | {s: self._content(g) for s, g in gives.items()},
            openapi_extra={"requestBody": {"required": True, **self._content(takes)}},
        )

    def _document(self) -> dict[str, Any]:
        document = FastAPI.openapi(self.app)
        document.setdefault("components", {}).setdefault("schemas", {}).update(self._components)
        return document

    def _content(self, kind: object, media_type: str = "application/json") -> dict[str, Any]:
        (schema,), components = msgspec.json.schema_components([kind], ref_template=_REFERENCE)
        self._components |= components
        return {"content": {media_type: {"schema": schema}}}
