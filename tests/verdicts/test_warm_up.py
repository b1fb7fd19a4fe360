"""A kernel that is compiled while frames arrive leaves the results stale for seconds."""

import subprocess
import sys

SHIFT = """
from beamloop.ledger.judging.verdict_state import warm_up
from beamloop.science.compile import jit
from benchmarks.verdicts.cases import Case, twofold_hits
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import play

def compiled():
    return {(kernel.py_func.__name__, types) for kernel in jit._dispatchers for types in kernel.signatures}

warm_up()
warm = compiled()
for declared_s in 0.0, 1.2:
    jet = Setting(0.0, seconds=4, twofold_step_s=1, lost_hits=0.1)
    case = Case("", jet, twofold_hits, hit_probs=(0.2,), rate_hz=1000, changes_a_run=1, declared_s=declared_s)
    play(case, 0, 0, direct=True)
print(sorted(name for name, _ in compiled() - warm), end="")
"""


def test_judging_a_shift_needs_no_kernel_that_was_not_warmed_up():
    assert (
        subprocess.run([sys.executable, "-c", SHIFT], capture_output=True, text=True, check=True).stdout
        == "[]"
    )
