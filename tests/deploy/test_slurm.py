"""The batch scripts, with commands that only print their arguments."""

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


def test_each_task_of_an_export_gets_the_same_arguments(tmp_path):
    (beamloop := tmp_path / "beamloop").write_text('#!/bin/sh\nprintf "%s\\n" "$@"\n')
    beamloop.chmod(0o755)
    command = ["bash", SCRIPT.with_name("export.sbatch"), "cluster.toml", "--out", "our export"]
    printed = subprocess.check_output(command, env={"PATH": f"{tmp_path}:{os.environ['PATH']}"}, text=True)
    assert printed.splitlines() == ["export", *command[2:]]
