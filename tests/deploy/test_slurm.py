"""The batch script for workers, with an `srun` that only prints its arguments."""

import os
import subprocess
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "deploy" / "workers.sbatch"


def test_the_step_outlives_a_failed_node_as_the_job_does(tmp_path):
    (srun := tmp_path / "srun").write_text('#!/bin/sh\necho "$@"\n')
    srun.chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_CPUS_PER_TASK": "8"}
    printed = subprocess.check_output(["bash", SCRIPT, "cluster.toml"], env=environment, text=True)
    options, _, command = printed.partition(" beamloop ")
    assert "--no-kill" in options.split() and "#SBATCH --no-kill" in SCRIPT.read_text()
    assert command.split() == ["node", "worker", "cluster.toml", "--slots", "8"]
