"""Describes the fields of a msgspec class in Markdown, from their types and the docstring below each."""

import ast
import inspect
import json
import math
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

import msgspec
from msgspec import inspect as types

INTERNAL = "Internal:"  # A field whose docstring begins so is left out.
_NO_REAL_LIMIT = 1e6  # Bounds from here on only keep out absurd numbers.
_SIMPLE_TYPES = {types.StrType: "text", types.BoolType: "boolean", types.AnyType: "anything"}


def table(head: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [" | ".join(" ".join(cell.split()).replace("|", r"\|") for cell in row) for row in (head, *rows)]
    first, *others = (f"| {line} |" for line in lines)
    return "\n".join((first, "|---" * len(head) + "|", *others))


def field_docstrings(struct: type) -> dict[str, str]:
    """By the name in Python. Inherited fields are not among them."""
    (definition,) = ast.parse(inspect.getsource(struct)).body
    assert isinstance(definition, ast.ClassDef)
    return {
        ast.unparse(field.target): inspect.cleandoc(ast.literal_eval(below.value))
        if isinstance(below, ast.Expr)
        else ""
        for field, below in pairwise([*definition.body, None])
        if isinstance(field, ast.AnnAssign)
    }


def describe(struct: type, headings: Mapping[type, str], *, with_defaults: bool) -> Iterator[str]:
    """The paragraphs of one section. A type links to its section if it is among `headings`."""
    info, docstrings = types.type_info(struct), field_docstrings(struct)
    assert isinstance(info, types.StructType)
    rows, choices = [], []
    for field in info.fields:
        if (docstring := docstrings.get(field.name, INTERNAL)).startswith(INTERNAL):
            continue
        meaning, _, bullets = docstring.partition("\n\n")
        name, kind = f"`{field.encode_name}`", _type_in_words(field.type, headings, with_defaults)
        if bullets:
            choices += [f"{name} is one of these:", bullets.replace("\n  ", " ")]
            kind = "see below"
        rows.append((name, kind, _default(field), meaning) if with_defaults else (name, kind, meaning))
    yield " ".join((struct.__doc__ or "").split())
    yield table(
        ("Key", "Type", "Default", "Meaning") if with_defaults else ("Field", "Type", "Meaning"), rows
    )
    yield from choices


def _type_in_words(kind: types.Type, headings: Mapping[type, str], is_input: bool) -> str:
    def words(inner: types.Type) -> str:
        return _type_in_words(inner, headings, is_input)

    match kind:
        case types.UnionType():  # TOML has no null: an optional key is left out.
            shown = [one for one in kind.types if not (is_input and isinstance(one, types.NoneType))]
            return " or ".join(map(words, shown))
        case types.NoneType():
            return "null"
        case types.LiteralType():
            return ", ".join(f"`{value}`" for value in kind.values)
        case types.IntType() | types.FloatType():
            return ("integer" if isinstance(kind, types.IntType) else "number") + _bounds(kind)
        case types.StructType():
            heading = headings.get(kind.cls)
            return f"[{heading}](#{_anchor(heading)})" if heading else kind.cls.__name__
        case types.TupleType():
            return f"list of {len(kind.item_types)}"
        case types.CollectionType():
            is_nested = isinstance(kind.item_type, types.TupleType | types.CollectionType)
            return "list of lists" if is_nested else f"list of {words(kind.item_type)}"
        case types.DictType():
            return f"map to {words(kind.value_type)}"
    return _SIMPLE_TYPES[type(kind)]


def _bounds(kind: types.IntType | types.FloatType) -> str:
    bounds = {">": kind.gt, "≥": kind.ge, "<": kind.lt, "≤": kind.le}
    real = {
        sign: bound for sign, bound in bounds.items() if bound is not None and abs(bound) < _NO_REAL_LIMIT
    }
    return ",".join(f" {sign} {bound:g}" for sign, bound in real.items())


def _default(field: types.Field) -> str:
    """Empty if there is none, or if only the field's docstring can say what it is."""
    if field.required:
        return "required"
    value = field.default
    is_unset = value in (None, "", (), msgspec.NODEFAULT) or isinstance(value, msgspec.Struct)
    if is_unset or (isinstance(value, float) and not math.isfinite(value)):
        return ""
    return f"`{json.dumps(value)}`"


def _anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
