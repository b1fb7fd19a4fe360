"""`beamloop epochs`: every setting so far."""

from typing import Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.model.trials import passing_epochs

LISTED_EPOCHS = (
    1500  # A shift that people steer has fewer. One that a program steers may have thirty times as many.
)


def epochs(
    url: Url = None,
    as_json: Json = False,
    last: Annotated[int | None, typer.Option(min=1, help="Only the newest epochs.")] = None,
    every: Annotated[
        bool, typer.Option("--all", help="Also the short stays of trials, and over 1,500 epochs, as in JSON.")
    ] = False,
    tag: Annotated[
        str | None, typer.Option(help="Only this tag's frames. JSON always has every tag.")
    ] = None,
) -> None:
    """List the settings so far, which are called epochs, with their yields and verdicts."""
    from beamloop.api.client.client import connect
    from beamloop.cli._user_metrics import fetch

    with connect(url) as client:
        results = client.epochs(last=last or (None if as_json or every else LISTED_EPOCHS))
        own = [] if as_json or tag else fetch(client)
    if as_json:
        print_json(results)
    else:
        from beamloop.api.wording.tune_wording import tune_totals
        from beamloop.cli._render import EpochTable, show
        from beamloop.cli._tags import narrowed_to

        passing = set() if every else passing_epochs({it.epoch: it.cause for it in results})
        listed = [it for it in results if it.epoch not in passing]
        show(EpochTable(narrowed_to(tag, listed) if tag else listed, own))
        for words in tune_totals(results).values():
            print(words)
        if last is None and results and results[0].epoch:
            print(f"The first {results[0].epoch:,} epochs are left out. Add --all to see them.")
        if passing:
            print(f"{len(passing)} epochs within trials are left out. Add --all to see them.")
