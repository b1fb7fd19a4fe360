"""`beamloop reference`."""

from pathlib import Path
from typing import Annotated

import typer

from beamloop.errors import InputError


def reference(
    page: Annotated[str, typer.Argument(help="The page to print. Without one, the pages are listed.")] = "",
    write: Annotated[Path | None, typer.Option(help="Write every page into this folder.")] = None,
) -> None:
    """Print the reference of this release's commands, file keys and result fields, as Markdown."""
    from beamloop.cli._reference_pages import PAGES, page_text, write_pages

    if write:
        try:
            write_pages(write)
        except OSError as error:
            raise InputError(f"Cannot write into {write}: {error.strerror}. Choose another folder.") from None
    elif not page:
        for name, (title, _) in PAGES.items():
            print(f"{name:14}{title}")
    elif page in PAGES:
        print(page_text(page), end="")
    else:
        raise InputError(f"There is no page {page!r}. The pages are: {', '.join(PAGES)}.")
