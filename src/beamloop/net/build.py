"""The name of the code that this process runs."""

from functools import cache
from importlib.metadata import version
from pathlib import Path

import xxhash


@cache
def own_build() -> str:
    """The release and a digest of its source, such as `0.5.0+1f0c3a9e`, so that a fix has another name.

    A node calls it as it starts, since the files may be replaced while it runs.
    """
    digest = xxhash.xxh32()
    for path in sorted(Path(__file__).parents[1].rglob("*.py")):
        digest.update(path.read_bytes())
    return f"{version('beamloop')}+{digest.hexdigest()}"
