import os
import subprocess
import sys

PROGRAM = """
from numba.core.event import install_recorder
from beamloop.science.compile.jit import kernel

@kernel()
def inner(x):
    return 2 * x

@kernel()
def outer(x):
    return inner(x) + 1

print("imported", flush=True)
input()
with install_recorder("numba:run_pass") as passes:
    print(outer(20), int(bool(passes.buffer)))
"""


def test_of_processes_that_start_together_only_one_compiles(tmp_path):
    (tmp_path / "program.py").write_text(PROGRAM)
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    variables = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    processes = [
        subprocess.Popen([sys.executable, tmp_path / "program.py"], env=variables, **options)
        for _ in range(3)
    ]
    assert [process.stdout.readline() for process in processes] == ["imported\n"] * 3
    for process in processes:
        process.stdin.write("\n")
    assert sorted(process.communicate()[0] for process in processes) == ["41 0\n", "41 0\n", "41 1\n"]


CALLEE = """
from beamloop.science.compile.jit import step

@step()
def inner(x, factor):
    return factor * x + {added}
"""
CALLER = """
import numba
from numba.core.event import install_recorder
from beamloop.science.compile.jit import kernel
from callee import inner
from ordinary import OFFSET, helper

@kernel()
def outer(x):
    return inner(x, 2) + inner(x, 3) + OFFSET

with install_recorder("numba:run_pass") as passes:
    result = outer(1)
begun = [
    event.data["qualname"]
    for _, event in passes.buffer
    if event.is_start and event.data["name"].startswith("native_lowering")
]
print(result, begun.count("outer"), begun.count("inner"), outer.dispatcher.stats.cache_path)
assert numba.config.CACHE_DIR.endswith("cache")
"""


def run(folder, added=0, offset=0, helper="pass", **variables):
    """The result, how many kernels and how many copies of the step were compiled, and the cache's folder."""
    (folder / "callee.py").write_text(CALLEE.format(added=added))
    (folder / "ordinary.py").write_text(f"OFFSET = {offset}\ndef helper(): {helper}\n")
    (folder / "caller.py").write_text(CALLER)
    variables = os.environ | {"NUMBA_CACHE_DIR": str(folder / "cache")} | variables
    output = subprocess.check_output([sys.executable, "-B", folder / "caller.py"], env=variables, text=True)
    return output.split()


def test_a_kernel_is_compiled_again_only_if_something_that_it_uses_has_changed(tmp_path):
    assert run(tmp_path)[:3] == ["5", "1", "1"]
    assert run(tmp_path, helper="return 1")[:2] == ["5", "0"]
    assert run(tmp_path, added=10)[:2] == ["25", "1"]
    assert run(tmp_path, added=10, offset=100)[:2] == ["125", "1"]


def test_two_kinds_of_cpu_share_no_index(tmp_path):
    own, other = run(tmp_path), run(tmp_path, NUMBA_CPU_NAME="generic")
    assert own[:2] == other[:2] == ["5", "1"] and own[3] != other[3]
    assert run(tmp_path)[:2] == ["5", "0"]
