"""Calls one function in a child process. Whatever a frame does to the child, another is started."""

import asyncio
import os
import signal
from pathlib import Path

import msgspec

from beamloop.config.metrics import MetricConfig
from beamloop.errors import BeamloopError, InputError
from beamloop.model.records import Records
from beamloop.refine.child import Child
from beamloop.user_metrics.function import SHAPE, Ask, Failure, Loaded

LOAD_S = 120.0

_VALUE: msgspec.msgpack.Decoder[float | Failure] = msgspec.msgpack.Decoder(float | Failure)


class FunctionChanged(BeamloopError):
    """Its file is not the one that the earlier values came from."""


class _Ended(BeamloopError):
    pass


class _Child(Child):
    noun, crashed = "function's process", _Ended


class Runner:
    """One function, for one caller at a time. Once it is imported, it runs under the scheduling `policy`."""

    def __init__(self, config: MetricConfig, folder: Path, policy: int = os.SCHED_IDLE) -> None:
        self._config, self._folder, self._policy = config, folder, policy
        self._child: _Child | None = None
        self._loaded = Loaded("", False)

    async def load(self) -> Loaded:
        """The function as its file is now. Raises `InputError` if it cannot be imported."""
        try:
            async with asyncio.timeout(LOAD_S):
                child = self._child
                if child and child.alive and (await child.ask(Ask.HASH, b"")).decode() == self._loaded.hash:
                    return self._loaded
                await self.close()
                arguments = self._config.function, str(self._config.memory_mib), str(self._policy)
                self._child = await _Child.start("beamloop.user_metrics.function", arguments, self._folder)
                self._loaded = msgspec.msgpack.decode(await self._child.ask(Ask.LOAD, b""), type=Loaded)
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
            async with asyncio.timeout(self._config.timeout_s):
                value = _VALUE.decode(await child.ask(Ask.CALL, content))
            if not isinstance(value, Failure) or value.cause != "out of memory":
                return value
            limit = f"It needs more than memory_mib = {self._config.memory_mib}, or it leaks."
            failure = Failure(value.cause, f"{limit} {value.message}")
        except TimeoutError:
            limit = f"It gave no answer within timeout_s = {self._config.timeout_s:g}"
            failure = Failure("hung", f"{limit}. It hangs, or its machine has no idle core.")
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
