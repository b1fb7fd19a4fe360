import os
import subprocess
import sys

PROGRAM = """
from beamloop.science.jit import kernel

@kernel()
def inner(x):
    return 2 * x

@kernel()
def outer(x):
    return inner(x) + 1

print("imported", flush=True)
input()
print(outer(20), len(outer.stats.cache_misses))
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
