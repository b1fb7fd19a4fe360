"""`beamloop init`."""

from pathlib import Path
from typing import Annotated

import typer


def init(
    folder: Annotated[Path, typer.Argument(help="Where cluster.toml and the credentials go.")] = Path(),
    geom: Annotated[Path | None, typer.Option(help="A CrystFEL geometry, to be copied there.")] = None,
    cell: Annotated[
        Path | None, typer.Option(help="The sample's cell file, to be copied there. Default: find the cell.")
    ] = None,
    rate_hz: Annotated[float, typer.Option(min=0.001, help="The detector's mean frame rate.")] = 1000.0,
    distance_mm: Annotated[
        float | None, typer.Option(help="The detector distance, if the geometry lacks it.")
    ] = None,
    photon_ev: Annotated[
        float | None, typer.Option(help="The photon energy, if the geometry lacks it.")
    ] = None,
    calibration: Annotated[
        Path | None, typer.Option(help="From `beamloop calibrate`, unless pixels are photon counts.")
    ] = None,
    mask: Annotated[Path | None, typer.Option(help="An .npy file that is true for bad pixels.")] = None,
    edge: Annotated[
        list[str] | None,
        typer.Option(help="A machine that saves frames at the beamline. Repeat it for each."),
    ] = None,
    control: Annotated[
        list[str] | None,
        typer.Option(help="A machine for steering and results. Name one, or three for etcd."),
    ] = None,
    centre: Annotated[list[str] | None, typer.Option(help="A machine for brokers and the archive.")] = None,
    worker: Annotated[list[str] | None, typer.Option(help="A machine that indexes.")] = None,
    slots: Annotated[int, typer.Option(min=1, help="Hits that each worker indexes at once.")] = 4,
    port: Annotated[
        int,
        typer.Option(
            min=3,
            max=65000,
            help="The nodes' first port. If you change it, the API moves from 8750 to this port minus 2.",
        ),
    ] = 7400,
) -> None:
    """Write a cluster file and its credentials. Without machine names, everything runs on loopback."""
    import shlex

    from beamloop.config.cluster import machine_of
    from beamloop.config.file import read_cluster
    from beamloop.deploy.edge_disks import one_disk_advice
    from beamloop.deploy.starter import Machines, starter_file, write_checked
    from beamloop.errors import InputError
    from beamloop.model.addresses import is_host
    from beamloop.net.trust.credentials import files_for, make_credentials
    from beamloop.net.trust.ranks import Trust
    from beamloop.science.cell import read_cell
    from beamloop.science.geometry import read_geometry

    cluster_file, inputs = folder / "cluster.toml", {"detector.geom": geom, "sample.cell": cell}
    detector: dict[str, float | str | None] = {"distance_mm": distance_mm, "photon_ev": photon_ev}
    detector |= {
        "calibration": calibration.name if calibration else None,
        "mask": mask.name if mask else None,
    }
    for path in (cluster_file, folder / "credentials"):
        if path.exists():
            raise InputError(f"{path} exists, and a running cluster may depend on it. Choose another folder.")
    if (control or centre or worker) and not edge:
        raise InputError(
            "Other machines cannot reach edge nodes on loopback. Name the edge machines with --edge."
        )
    for host in (*(edge or ()), *(control or ()), *(centre or ()), *(worker or ())):
        if not (host.isascii() and is_host(host)):
            raise InputError(
                f"{host!r} is no host name. Give one name in ASCII for each option, without a port."
            )
    copied = {path.name: path for path in (geom, cell, calibration, mask) if path}
    if geom:
        maps = (it for panel in read_geometry(geom).panels for it in (*panel.masks, panel.saturation))
        beside = geom.absolute().parent
        for path in {Path(it.file) for it in maps if it and it.file}:
            if (
                path.is_relative_to(beside)
                and ".." not in (name := path.relative_to(beside)).parts
                and path.is_file()
            ):
                copied[str(name)] = path
    if cell:
        read_cell(cell)
    names = [source.name if source else default for default, source in inputs.items()]
    if not cell and not (folder / names[1]).exists():
        names[1] = ""
    machines = Machines(*(list(dict.fromkeys(hosts or ())) for hosts in (edge, control, centre, worker)))
    try:
        text = starter_file(machines, names[0], names[1], rate_hz, slots, port, detector)
        needed = write_checked(cluster_file, text, copied)
        make_credentials(folder / "credentials", map(machine_of, read_cluster(cluster_file).node))
    except OSError as error:
        raise InputError(f"Cannot use {error.filename}: {error.strerror}.") from None
    print(f"Wrote {cluster_file} and {folder / 'credentials'}. Keep the credentials private.")
    print(f"The dashboard and the API will be at {read_cluster(cluster_file).nodes('api')[0].address}.")
    if len(machines.edge) < 2:
        print(
            "Both edge nodes are on one machine, so both copies of every frame will lie on one disk, and would be "
            f"lost with it. {one_disk_advice(read_cluster(cluster_file))}"
        )
    if not names[1]:
        print(
            "No cell is named, so it will be sought in the first hits. If you know it, set `cell` in that file."
        )
    for lacking in needed:
        print(f"Still needed: {lacking}")
    up, whole = f"beamloop up {shlex.quote(str(cluster_file))}", shlex.quote(str(folder.resolve()))
    if not edge:
        print(f"Read the file through, then run: {up}")
        return
    print("Read the file through. Then copy the folder, so that only the hutch's machines can steer:")
    print(f"  rsync -as {whole}/ HUTCH:{whole}")
    for rank in Trust.CENTRE, Trust.WORKER:
        needs = " ".join(f"--include 'credentials/{name}'" for name in files_for(rank))
        print(f"  rsync -as {needs} --exclude 'credentials/*' {whole}/ {rank.name}:{whole}")
    print(f"On each machine, run: {up}")
