"""The generated pages of the manual say what the code says, and the code describes every key and field."""

import re
from pathlib import Path

import pytest
from msgspec import inspect as types

from beamloop.cli import _reference_pages as pages
from beamloop.cli._fields import field_docstrings
from beamloop.cli.main import main

FOLDER = Path(__file__).parents[1] / "docs/reference/generated"
STRUCTS = (*pages.CLUSTER_TABLES, *pages.DRILL_TABLES, *pages.REQUESTS, *pages.REPLIES, *pages.ANSWERS)


def texts(folder):
    return {page.name: page.read_text(encoding="utf-8") for page in folder.iterdir()}


@pytest.mark.quick
def test_the_committed_pages_are_up_to_date(tmp_path):
    with pytest.raises(SystemExit, match=r"^0$"):
        main(["reference", "--write", str(tmp_path)])
    assert texts(FOLDER) == texts(tmp_path), f"Run `{pages.WRITE_COMMAND}`, and commit the pages."


def test_a_page_is_printed_and_a_wrong_name_lists_them(capsys):
    with pytest.raises(SystemExit, match=r"^0$"):
        main(["reference", "cluster-file"])
    assert "| `min_peaks` | integer | `12` | A frame with" in capsys.readouterr().out
    with pytest.raises(SystemExit, match=r"^1$"):
        main(["reference", "clusterfile"])
    assert "The pages are: commands, cluster-file" in capsys.readouterr().err


def test_every_field_is_described_and_every_nested_class_has_a_section():
    assert [
        (struct, name) for struct in STRUCTS for name, text in field_docstrings(struct).items() if not text
    ] == []
    nested = {
        struct
        for info in types.multi_type_info(STRUCTS)
        for field in info.fields
        for struct in structs_in(field.type)
    }
    assert nested <= set(STRUCTS)


def test_a_list_of_choices_names_them_all():
    checked = 0
    for struct in STRUCTS:
        docstrings = field_docstrings(struct)
        for field in types.type_info(struct).fields:
            bullets = docstrings.get(field.name, "").partition("\n\n")[2]
            for kind in getattr(field.type, "types", [field.type]):
                if bullets and isinstance(kind, types.LiteralType):
                    assert set(kind.values) <= set(re.findall(r"`(\w+)`", bullets)), (struct, field.name)
                    checked += 1
    assert checked > 10


def structs_in(kind):
    if isinstance(kind, types.StructType):
        return [kind.cls]
    inner = [*getattr(kind, "types", ()), getattr(kind, "item_type", None), getattr(kind, "value_type", None)]
    return [struct for one in inner if one for struct in structs_in(one)]
