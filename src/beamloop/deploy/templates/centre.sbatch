#!/bin/bash
# Runs brokers and workers on whichever nodes Slurm gives:  sbatch --nodes=40 centre.sbatch /path/to/cluster.toml
# Neither is in any cluster file, so jobs may end, overlap and follow each other with no edit at the hutch.
# The brokers need the centre's credentials. Keep the archive elsewhere, on disks that outlast the job.
#SBATCH --job-name=beamloop-centre
#SBATCH --ntasks-per-node=8
#SBATCH --cpus-per-task=8
#SBATCH --time=13:00:00
#SBATCH --requeue
#SBATCH --no-kill

export OPENBLAS_NUM_THREADS=1 PATH="$PATH":@BIN@
file="${1:?give the cluster file}" port="${BEAMLOOP_BROKER_PORT:-7480}" brokers=()
# One broker for each 128 workers, and one to spare.
for host in $(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -n $(((SLURM_NTASKS + 127) / 128 + 1))); do
  brokers+=(--broker "$host:$port")
  srun --overlap --nodes=1 --ntasks=1 --nodelist="$host" beamloop node broker "$file" --address "$host:$port" &
done
srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
  beamloop node worker "$file" --slots "$SLURM_CPUS_PER_TASK" "${brokers[@]}"
