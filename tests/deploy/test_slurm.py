"""The batch scripts, with commands that only print their arguments."""

import os
import subprocess
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "src/beamloop/deploy/templates" / "workers.sbatch"


def test_the_step_outlives_a_failed_node_as_the_job_does(tmp_path):
    (srun := tmp_path / "srun").write_text('#!/bin/sh\necho "$@"\n')
    srun.chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_CPUS_PER_TASK": "8"}
    printed = subprocess.check_output(["bash", SCRIPT, "cluster.toml"], env=environment, text=True)
    options, _, command = printed.partition(" beamloop ")
    assert "--no-kill" in options.split() and "#SBATCH --no-kill" in SCRIPT.read_text()
    assert command.split() == ["node", "worker", "cluster.toml", "--slots", "8"]


def test_an_allocation_starts_brokers_on_its_own_hosts_and_tells_its_workers_of_them(tmp_path):
    for name, line in {"srun": 'echo "$@"', "scontrol": "printf 'n1\\nn2\\nn3\\n'"}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{line}\n")
        (tmp_path / name).chmod(0o755)
    environment = {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "SLURM_CPUS_PER_TASK": "8",
        "SLURM_NTASKS": "24",
    }
    command = ["bash", SCRIPT.with_name("centre.sbatch"), "c.toml"]
    printed = subprocess.check_output(command, env=environment, text=True)
    assert sorted(line.partition(" beamloop ")[2] for line in printed.splitlines()) == [
        "node broker c.toml --address n1:7480",
        "node broker c.toml --address n2:7480",
        "node worker c.toml --slots 8 --broker n1:7480 --broker n2:7480",
    ]


def test_each_task_of_an_export_gets_the_same_arguments(tmp_path):
    (beamloop := tmp_path / "beamloop").write_text('#!/bin/sh\nprintf "%s\\n" "$@"\n')
    beamloop.chmod(0o755)
    command = ["bash", SCRIPT.with_name("export.sbatch"), "cluster.toml", "--out", "our export"]
    printed = subprocess.check_output(command, env={"PATH": f"{tmp_path}:{os.environ['PATH']}"}, text=True)
    assert printed.splitlines() == ["export", *command[2:]]
