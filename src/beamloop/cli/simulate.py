"""`beamloop simulate`."""

import os
from typing import Annotated

import typer


def simulate(
    first: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    seeds: Annotated[
        int, typer.Option(min=1, help="How many seeds. With one, its log and report are shown.")
    ] = 1,
    jobs: Annotated[int | None, typer.Option(min=1, help="Processes. By default, one for each core.")] = None,
) -> None:
    """Run the whole cluster under virtual time, with faults drawn from each seed, and check every promise."""
    from multiprocessing import Pool

    from rich.console import Console
    from rich.progress import track

    from beamloop.sim.seeded.sweep import explain_seed, failures_of

    if seeds == 1:
        raise typer.Exit(0 if explain_seed(first) else 1)
    failed = 0
    with Pool(jobs or len(os.sched_getaffinity(0))) as pool:
        outcomes = pool.imap_unordered(failures_of, range(first, first + seeds))
        for seed, failures in track(outcomes, "Seeds", seeds, console=Console(stderr=True), transient=True):
            if failures:
                failed += 1
                print(f"beamloop simulate --first {seed}", *failures, sep="\n    ", flush=True)
    print(f"{seeds - failed} seeds passed, {failed} failed")
    raise typer.Exit(1 if failed else 0)
