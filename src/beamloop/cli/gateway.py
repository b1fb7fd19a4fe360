"""`beamloop gateway`."""

import os
from pathlib import Path
from typing import Annotated

import typer

_USUAL_FILE = Path("cluster.toml")


def gateway(
    detector: Annotated[
        str | None,
        typer.Argument(
            metavar="HOST[:PORT]",
            help="The detector's Stream V2 socket, or slsReceiver's first. Not with --source.",
        ),
    ] = None,
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = _USUAL_FILE,
    simplon: Annotated[
        str | None,
        typer.Option(
            metavar="HOST[:PORT]",
            help="The detector's HTTP interface, for its clock. By default, HOST's port 80.",
        ),
    ] = None,
    receivers: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=64,
            help="How many lanes receive and reduce frames. By default, one for each edge node or 500 Hz.",
        ),
    ] = None,
    first_lane: Annotated[
        int | None, typer.Option(min=0, max=1000, help="For a further gateway: the number of its first lane.")
    ] = None,
    standby: Annotated[
        int | None,
        typer.Option(
            min=1, help="Which of `standby_counters` is its own. By default, the one on this machine."
        ),
    ] = None,
    channel: Annotated[
        str | None, typer.Option(help="The DECTRIS channel, such as threshold_1. By default, the first.")
    ] = None,
    buffer_gib: Annotated[
        float | None,
        typer.Option(
            min=0.01, help="The most unsaved frames that it holds. By default 4, or 2 s of a JUNGFRAU."
        ),
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=1, help="The most cores that it keeps busy. By default, all.")
    ] = None,
    jungfrau: Annotated[
        int | None,
        typer.Option(
            min=1, max=64, metavar="PORTS", help="Read a JUNGFRAU, from so many ZeroMQ ports of slsReceiver."
        ),
    ] = None,
    source: Annotated[
        str | None, typer.Option(metavar="MODULE:FUNCTION", help="Take frames from a generator of your own.")
    ] = None,
    knobs: Annotated[
        str | None,
        typer.Option(
            metavar="MODULE:NAME",
            help="With --source: a dict of each knob's functions, (get, set) or (get, set, stop).",
        ),
    ] = None,
) -> None:
    """Feed the cluster from a DECTRIS detector, a JUNGFRAU or your own source, and serve as its frame counter."""
    from beamloop.adapters.gateway.launching import default_receivers
    from beamloop.adapters.gateway.receiver import Shares
    from beamloop.config.file import read_cluster
    from beamloop.deploy.machine import is_here
    from beamloop.errors import InputError, require
    from beamloop.model.addresses import split_address

    if source and (jungfrau or simplon or first_lane or standby or channel or cluster_file != _USUAL_FILE):
        raise InputError(
            "--source takes only a cluster file, --knobs, --receivers, --buffer-gib and --cores."
        )
    if not source and (knobs or not detector):
        raise InputError(
            "Name the detector's HOST, or give --source MODULE:FUNCTION. --knobs goes with --source."
        )
    cluster = read_cluster(Path(detector) if source and detector else cluster_file)
    counters, receivers = cluster.instrument.counters, receivers or default_receivers(cluster)
    cores = cores or len(os.sched_getaffinity(0))
    if source or not detector:
        from beamloop.adapters.source.launch import run_gateway as run_source

        run_source(cluster, source or "", knobs, receivers, int((buffer_gib or 4) * 2**30), cores)
        return
    if standby and standby >= len(counters):
        raise InputError(f"{cluster_file} lists {len(counters) - 1} standby_counters under [instrument].")
    here = (place for place, address in enumerate(counters) if is_here(split_address(address)[0]))
    place = standby or (None if first_lane else next(here, 0))
    first_lane = first_lane or (place or 0) * receivers
    lanes = range(first_lane, first_lane + receivers)
    if jungfrau:
        from beamloop.adapters.sls import launch

        if simplon or channel or place is None:
            raise InputError(
                "--simplon, --channel and --first-lane are for DECTRIS detectors. Leave them out."
            )
        addresses = launch.addresses_of(detector, jungfrau)
        launch.run_gateway(cluster, cluster_file, addresses, place, lanes, buffer_gib, cores)
        return
    for module in "cbor2", "zmq":
        require(module, "dectris")
    from beamloop.adapters.dectris.launch import Setup, run_gateway

    shares = Shares(int((buffer_gib or 4) * 2**30) // receivers, -(-cores // receivers))
    simplon = simplon or detector.removeprefix("tcp://").rsplit(":", 1)[0]
    simplon = simplon.removeprefix("http://").rstrip("/")
    setup = Setup(detector, simplon, str(cluster_file.resolve()), f"gateway{first_lane}", shares, channel)
    run_gateway(cluster, setup, place, lanes, cores)
