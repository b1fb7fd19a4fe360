"""Calls one function in a child process. Whatever a frame does to the child, another is started."""

import os
import signal
from pathlib import Path

import msgspec

from beamloop.config.metrics import MetricConfig
from beamloop.errors import BeamloopError, InputError
from beamloop.model.records import Records
from beamloop.net.children import Child
from beamloop.user_metrics.function import SHAPE, Ask, Failure, Loaded
from beamloop.user_metrics.own_time import own_timeout

LOAD_S = 120.0

_VALUE: msgspec.msgpack.Decoder[float | Failure] = msgspec.msgpack.Decoder(float | Failure)


class FunctionChanged(BeamloopError):
    """Its file is not the one that the earlier values came from."""


class _Ended(BeamloopError):
    pass


class _Child(Child):
    noun, crashed = "function's process", _Ended

    async def ask_within(self, limit_s: float, kind: Ask, content: bytes = b"") -> bytes:
        async with own_timeout(self._process.pid, limit_s):
            return await self.ask(kind, content)


class Runner:
    """One function, for one caller at a time. Once it is imported, it runs under the scheduling `policy`."""

    def __init__(self, config: MetricConfig, folder: Path, policy: int = os.SCHED_IDLE) -> None:
        self._config, self._folder, self._policy = config, folder, policy
        self._child: _Child | None = None
        self._loaded = Loaded("", False)

    async def load(self) -> Loaded:
        """The function as its file is now. Raises `InputError` if it cannot be imported."""
        try:
            child = self._child
            if (
                child
                and child.alive
                and (await child.ask_within(LOAD_S, Ask.HASH)).decode() == self._loaded.hash
            ):
                return self._loaded
            await self.close()
            arguments = self._config.function, str(self._config.memory_mib), str(self._policy)
            self._child = await _Child.start("beamloop.user_metrics.function", arguments, self._folder)
            self._loaded = msgspec.msgpack.decode(await self._child.ask_within(LOAD_S, Ask.LOAD), type=Loaded)
        except (_Ended, OSError) as error:
            reason = f"It took over {LOAD_S:g} s." if isinstance(error, TimeoutError) else error
            raise InputError(f"{self._config.function} cannot be loaded. {reason}") from None
        return self._loaded

    async def call(self, frame: Records, shape: tuple[int, int]) -> float | Failure:
        """After `load`. A frame that ends the child also waits for the next child, so its time is its own."""
        if (child := self._child) is None:
            raise ValueError("the function is not loaded")
        content = b"".join([SHAPE.pack(*shape), frame.rows.tobytes(), frame.details.tobytes(), frame.bulk])
        try:
            value = _VALUE.decode(await child.ask_within(self._config.timeout_s, Ask.CALL, content))
            if not isinstance(value, Failure) or value.cause != "out of memory":
                return value
            limit = f"It needs more than memory_mib = {self._config.memory_mib}, or it leaks."
            failure = Failure(value.cause, f"{limit} {value.message}")
        except TimeoutError:
            failure = Failure("hung", f"It gave no answer within timeout_s = {self._config.timeout_s:g}.")
        except _Ended as error:
            name = signal.strsignal(-child.status) if child.status and child.status < 0 else None
            failure = Failure("crashed", f"{error} {name}." if name else str(error))
        before = self._loaded
        await self.close()
        if await self.load() != before:
            raise FunctionChanged("The function was changed.")
        return failure

    async def close(self) -> None:
        if child := self._child:
            self._child = None
            child.end()
            await child.dismiss()
