"""What the compiled loops are written with: raw memory, C functions, and the loop of a worker thread.

Addresses are plain integers here. Every loop is a C function of four of them, so that any can be called by its address.
"""

import ctypes
from typing import Any

import llvmlite.binding
import numba
import xxhash
from llvmlite import ir
from numba.core import cgutils
from numba.core.types import CPointer, ExternalFunction, intc, intp, uint8
from numba.extending import intrinsic

from beamloop.net.compiled.workers import LOOP, RESULT

loop: Any = numba.cfunc(intp(intp, intp, intp, intp), cache=True, error_model="numpy")


def from_library(library: ctypes.CDLL, name: str, signature: Any) -> Any:
    """Raises `AttributeError` if the library does not export the function."""
    llvmlite.binding.add_symbol(
        f"beamloop_{name}", ctypes.cast(getattr(library, name), ctypes.c_void_p).value
    )
    return ExternalFunction(f"beamloop_{name}", signature)


def _from_xxhash(name: str, signature: Any) -> Any:
    """The very code that `xxhash` runs, which may choose its instructions by the processor."""
    library = ctypes.CDLL(xxhash._xxhash.__file__)  # type: ignore[attr-defined]
    function = getattr(library, f"{name}_dispatch", None) or getattr(library, name)
    llvmlite.binding.add_symbol(f"beamloop_{name}", ctypes.cast(function, ctypes.c_void_p).value)
    return ExternalFunction(f"beamloop_{name}", signature)


xxh3 = _from_xxhash("XXH3_64bits", intp(intp, intp))
new_hash = _from_xxhash("XXH3_createState", intp())
free_hash = _from_xxhash("XXH3_freeState", intc(intp))
reset_hash = _from_xxhash("XXH3_64bits_reset", intc(intp))
update_hash = _from_xxhash("XXH3_64bits_update", intc(intp, intp, intp))
digest_hash = _from_xxhash("XXH3_64bits_digest", intp(intp))

errno_at = ExternalFunction("__errno_location", CPointer(intc)())
read = ExternalFunction("read", intp(intc, intp, intp))
write = ExternalFunction("write", intp(intc, intp, intp))
pread = ExternalFunction("pread", intp(intc, intp, intp, intp))
pwrite = ExternalFunction("pwrite", intp(intc, intp, intp, intp))


def _pointer_to(kind: Any) -> Any:
    @intrinsic  # type: ignore[untyped-decorator]
    def pointer(_: Any, address: Any) -> Any:
        def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

        return CPointer(kind)(intp), build

    return pointer


bytes_at, words_at = _pointer_to(uint8), _pointer_to(intp)


@intrinsic  # type: ignore[untyped-decorator]
def scratch(_: Any) -> Any:
    """The address of eight words on the stack of the function that asks."""

    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        word = context.get_value_type(intp)
        return builder.ptrtoint(cgutils.alloca_once(builder, word, 8), word)

    return intp(), build


@intrinsic  # type: ignore[untyped-decorator]
def call_loop(_: Any, address: Any, first: Any, second: Any, third: Any, fourth: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        word = context.get_value_type(intp)
        function = builder.inttoptr(arguments[0], ir.FunctionType(word, [word] * 4).as_pointer())
        return builder.call(function, arguments[1:])

    return intp(intp, intp, intp, intp, intp), build


def variadic(name: str, first_type: Any) -> Any:
    """A C function such as `open`, with two fixed arguments and one more. `ExternalFunction` cannot declare those."""

    @intrinsic  # type: ignore[untyped-decorator]
    def function(_: Any, first: Any, second: Any, third: Any) -> Any:
        def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            kind = ir.FunctionType(arguments[1].type, [it.type for it in arguments[:2]], var_arg=True)
            return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), arguments)

        return intc(first_type, intc, intc), build

    return function


@loop  # type: ignore[untyped-decorator]
def serve(ring: int, ring_calls: int, wake: int, done: int) -> int:
    """Run the calls whose addresses are put into the ring, until one is 0. `workers.Worker` is the other end."""
    count, one, place = scratch(), scratch(), 0
    words_at(one)[0] = 1
    while True:
        if read(numba.intc(wake), count, 8) < 0:  # A signal has come.
            continue
        for _ in range(words_at(count)[0]):
            call = words_at(ring)[place % ring_calls]
            if not call:
                return 0
            words_at(call)[RESULT] = call_loop(words_at(call)[LOOP], call, 0, 0, 0)
            write(numba.intc(done), one, 8)
            place += 1
