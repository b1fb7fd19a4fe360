#!/bin/bash
# Exports on many nodes at once:  sbatch --array=1-16 export.sbatch /path/to/cluster.toml --out /shared/export
# The tasks divide the work among themselves, so they may start and end at any time. Submit it again to resume.
# The cluster must be running or served. Of the credentials the tasks need only centre.secret, centre.key, centre.pem and
# authority.pem, which cannot steer.
#SBATCH --job-name=beamloop-export
#SBATCH --cpus-per-task=16
#SBATCH --mem=8G
#SBATCH --time=12:00:00
#SBATCH --requeue

export OPENBLAS_NUM_THREADS=1 PATH="$PATH":@BIN@
exec beamloop export "${1:?give the cluster file}" "${@:2}"
