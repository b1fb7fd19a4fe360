"""Which of the reducer's functions and lines take the time. It needs `perf` and `llvm-symbolizer`.

    PYTHONPATH=. NUMBA_CACHE_DIR=EMPTY_FOLDER python journal/tools/hot_lines.py hit blank 7w [--real FOLDER]

The kernels are compiled with tables of their lines, which changes no instruction, so they need a cache of their own.
`hot_loops.py` shows the instructions.
"""

import argparse
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from numba.core import codegen, cpu, debuginfo

objects = []


def keep_lines():
    finalize, start = cpu.CPUTargetOptions.finalize, debuginfo.DIBuilder.__init__
    fetch, compiled = codegen.CPUCodeLibrary._set_compiled_object, codegen.CPUCodeLibrary._get_compiled_object

    def with_lines(self, flags, options):
        flags.debuginfo = flags.dbg_directives_only = True
        flags.boundscheck = flags.dbg_extend_lifetimes = False
        finalize(self, flags, options)

    def with_inlined_calls(self, module, filepath, cgctx, directives_only):
        start(self, module, filepath, cgctx, False)

    debuginfo.DIBuilder.mark_variable = lambda *_, **__: None
    cpu.CPUTargetOptions.finalize, debuginfo.DIBuilder.__init__ = with_lines, with_inlined_calls
    codegen.CPUCodeLibrary._set_compiled_object = lambda it, code: (
        objects.append((it, code)),
        fetch(it, code),
    )
    codegen.CPUCodeLibrary._get_compiled_object = lambda it: (
        objects.append((it, compiled(it))) or compiled(it)
    )


def by_place(spent, folder):
    """The ms under each chain of inlined calls, each as its function and line, outermost first."""
    places = Counter()
    for library, code in objects:
        (path := folder / "object").write_bytes(code)
        symbols = [it.split() for it in output("nm", "-S", "--defined-only", path)]
        symbols = [it for it in symbols if len(it) == 4 and it[2] in "TtW"]
        offset, _, _, name = max((it for it in symbols if it[2] == "T"), key=lambda it: it[1])
        first = library.get_pointer_to_function(name) - int(offset, 16)
        size = max(int(it[0], 16) + int(it[1], 16) for it in symbols)
        inside = [it for it in spent if first <= it < first + size]
        asked = "".join(f"{it - first:#x}\n" for it in inside)
        told = subprocess.run(
            ["llvm-symbolizer", "-f=short", f"--obj={path}"], input=asked, capture_output=True, text=True
        )
        for address, lines in zip(inside, told.stdout.split("\n\n"), strict=False):
            lines = lines.splitlines()
            chain = [(it[:40], at.split(":")[1]) for it, at in zip(lines[::2], lines[1::2], strict=True)]
            places[tuple(reversed(chain))] += spent.pop(address)
    return places


def show(places, least, depth=0):
    totals = Counter()
    for chain, ms in places.items():
        if len(chain) > depth:
            totals[chain[depth][0]] += ms
    for name, ms in totals.most_common():
        if ms >= least:
            own = {chain: it for chain, it in places.items() if chain[depth:] and chain[depth][0] == name}
            lines = Counter()
            for chain, it in own.items():
                lines[chain[depth][1]] += it * (len(chain) == depth + 1)
            hottest = " ".join(f"{line}:{it:.2f}" for line, it in lines.most_common(5) if it >= least)
            print(f"{ms:6.2f} {'  ' * depth}{name} {hottest}")
            show(own, least, depth + 1)


if __name__ == "__main__":
    keep_lines()
    from hot_loops import output, profile, reducing

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", help="As for hot_loops.py.")
    parser.add_argument("--real", type=Path)
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory() as name:
            reduce_all, frames = reducing(case, options.real)
            ms, spent, libraries = profile(reduce_all, len(frames), Path(name))
            print(f"{case}: {ms:.2f} ms;", *(f"{it} {own:.2f}" for it, own in libraries.most_common(6)))
            show(by_place(spent, Path(name)), ms / 150)
