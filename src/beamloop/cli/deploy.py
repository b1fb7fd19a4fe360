"""`beamloop deploy`: files for the facility's tools."""

from pathlib import Path
from typing import Annotated

import typer

from beamloop.cli._options import cluster_folder


def deploy(
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    out: Annotated[Path, typer.Option(help="A new folder for the files.")] = Path("deploy"),
) -> None:
    """Write systemd units, Slurm scripts, Prometheus alert rules and a Grafana dashboard for this cluster."""
    from beamloop.config.file import read_cluster
    from beamloop.deploy.facility_files import facility_files
    from beamloop.errors import InputError

    texts = facility_files(read_cluster(cluster_file), cluster_file)
    with cluster_folder(out, "deploy"):
        for name, text in texts.items():
            try:
                (out / name).write_text(text, "utf-8")
            except OSError as error:
                raise InputError(f"Cannot write {out / name}: {error.strerror}.") from None
    print(f"Wrote these files to {out}: {', '.join(texts)}.")
    print("The units, the scripts and prometheus.yml each say at the top how to use them.")
