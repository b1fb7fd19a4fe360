#!/bin/bash
# Lends Slurm nodes to the indexing:  sbatch --nodes=40 workers.sbatch /path/to/cluster.toml
# Workers only dial out, keep nothing and need not be in the cluster file, so jobs may start and end at any time.
# Of the credentials they need only worker.secret, which cannot steer.
#SBATCH --job-name=beamloop-workers
#SBATCH --ntasks-per-node=8
#SBATCH --cpus-per-task=8
#SBATCH --time=13:00:00
#SBATCH --requeue
#SBATCH --no-kill

export OPENBLAS_NUM_THREADS=1 PATH="$PATH":@BIN@
# Each of sbatch and srun needs its own --no-kill, or one failed node ends the workers on all the others.
exec srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
  beamloop node worker "${1:?give the cluster file}" --slots "$SLURM_CPUS_PER_TASK"
