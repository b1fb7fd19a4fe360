"""Lets kernels call a Python function, and compiles it only as a part of them.

numba would optimise each function with all that it calls, and make machine code of it, at every level of the calls.
Only that of the outermost kernel ever runs. So a step is kept as LLVM's unoptimised code, which the kernel takes in.
This uses private parts of numba, whose version therefore has an upper bound (journal/first-start.md).
"""

import inspect
from collections.abc import Callable
from typing import Any

from numba import types
from numba.core import compiler
from numba.core.codegen import JITCodeLibrary
from numba.core.registry import cpu_target
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin

from beamloop.science.compile.kernel_cache import source_digest

source_digest(globals())  # A change here outdates every kernel.

# numba would also inline all that an inlined step calls, which takes a second copy of each.
_OF_A_STEP = {"nopython": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True, "forceinline": False}


class _Unfinished(JITCodeLibrary):  # type: ignore[misc]
    def _optimize_final_module(self) -> None:
        pass

    def _finalize_final_module(self) -> None:
        self._finalized = True


def offer_to_kernels(name: Callable[..., Any], function: Callable[..., Any], options: dict[str, Any]) -> None:
    """A kernel that calls `name` gets `function`, compiled once for all values of its constant arguments."""
    results: dict[object, Any] = {}

    def compiled_for(arguments: tuple[Any, ...]) -> Any:
        # Options that are not given are those of the caller.
        cpu_target.options.parse_as_flags(flags := compiler.Flags(), _OF_A_STEP | options)
        if (key := (arguments, flags.nrt)) not in results:
            flags.no_compile, context = True, cpu_target.target_context
            library = _Unfinished(context.codegen(), function.__qualname__)
            results[key] = compiler.compile_extra(
                cpu_target.typing_context, context, function, arguments, None, flags, {}, library
            )
        return results[key]

    def typed(_: Any, arguments: Any, keywords: Any) -> Any:
        parameters = inspect.signature(function)
        (bound := parameters.bind(*arguments, **keywords)).apply_defaults()
        kinds = (kind if isinstance(kind, types.Type) else types.Omitted(kind) for kind in bound.args)
        return compiled_for(tuple(kinds)).signature.replace(pysig=parameters)

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        result = compiled_for(signature.args)
        context.add_linking_libs([result.library])
        return context.call_internal(builder, result.fndesc, signature, values)

    template = type(function.__name__, (AbstractTemplate,), {"key": staticmethod(name), "generic": typed})
    infer_global(name, types.Function(template))
    lower_builtin(name, types.VarArg(types.Any))(emit)
