"""Lists the benchmarks by subject. Run one from the checkout with `python -m benchmarks.SUBJECT.NAME`."""

import ast
from collections.abc import Iterator
from pathlib import Path

FOLDER = Path(__file__).parent


def summary(module: Path) -> str:
    """The first line of a module's docstring. The module is not imported, since some need optional packages."""
    return (ast.get_docstring(ast.parse(module.read_text())) or "").partition("\n")[0]


def programs(subject: Path) -> Iterator[tuple[str, str]]:
    """The name and summary of each module in a subject's folder that can be run."""
    for module in sorted(subject.glob("*.py")):
        if 'if __name__ == "__main__":' in module.read_text():
            yield f"{subject.name}.{module.stem}".removesuffix(".__main__"), summary(module)


def main() -> None:
    print(__doc__)
    for package in sorted(FOLDER.glob("*/__init__.py")):
        print(f"\n{summary(package)}")
        for name, line in programs(package.parent):
            print(f"  {name:<28} {line}")


if __name__ == "__main__":
    main()
