"""The rename that journal/one-vocabulary.md describes. It ran once, from the repository's root."""

import ast
import io
import re
import subprocess
import tokenize
from pathlib import Path

GATEWAYS = r"adapters/(dectris|sls)|tests/adapters|benchmarks/(adapters|detectors|gateway)|sim/beamline"
LEDGER = r"ledger/|test_planted_bugs|live_view"
SLICE_TALLY = r"ledger/judging/(sample|hutch_review|hutch_sample|verdict_state)\.py"
CONTROL = r"control/|api/trials|adapters/snapshot|tests/(control|trials|api)"

# Each rule: the files, the words in names, and the words in comments and docstrings.
RULES = [
    (
        GATEWAYS,
        {"book": "register", "books": "registers", "SeriesBook": "SeriesRegister"},
        {"book": "register"},
    ),
    (
        rf"^(?!.*({GATEWAYS}))",
        {
            "book_files": "entries_files",
            "young_books": "young_entries",
            "books_of": "entries_of_epochs",
            "book_of": "epoch_entries_of",
            "book_with": "entries_with",
            "books": "entries_by_epoch",
            "book": "epoch_entries",
            "Book": "SampledEntries",
            "ExpiringBook": "ExpiringEntries",
            "SavedBook": "SavedEntries",
            "_BookFile": "_EntriesFile",
        },
        {"an epoch's book": "an epoch's entries", "a book": "an epoch", "book": "epoch"},
    ),
    (rf"^(?!.*{SLICE_TALLY}).*({LEDGER})", {"tally": "join"}, {}),
    ("", {"accounts": "ledger_state", "shelf": "checkpoint_files", "desk": "query_server"}, {}),
    (LEDGER, {"floor": "high_water", "floors": "high_waters"}, {"floor": "high-water mark"}),
    (
        "",
        {"run_floor": "highest_used_run", "run_floors": "highest_used_runs", "HIGHEST_FLOOR": "HIGHEST_LEAP"},
        {"run floor": "highest used run"},
    ),
    (r"control/(lease|agent/paths|log/restoring)\.py", {"floor": "min_term", "floors": "used_runs"}, {}),
    (
        r"run_register|numbering|agent_leader|log/contents",
        {"has_floor": "knows_used_runs", "tell_floor": "tell_used_runs", "telling_floor": "telling_used_runs"}
        | {"told_floor": "told_used_runs", "floor": "used_up_to"},
        {},
    ),
    (
        r"epics/|agent/(devices|halting|mover)\.py",
        {
            "Permit": "ConfirmLeadership",
            "StopPermit": "ConfirmWrite",
            "permit_write": "confirm_write",
            "permit_stop": "confirm_stop",
            "permit_or_halt": "confirm_or_halt",
            "permit": "confirm_leadership",
        },
        {},
    ),
    (
        r"trial|tune|agent/(command_log|sequencer|state)\.py",
        {"Permit": "TrialLock", "trial_permit": "trial_lock", "permit": "trial_lock"},
        {"permit": "trial lock"},
    ),
    (
        "",
        {"witnessed": "logged", "witnesses": "control_logs", "witness": "control_log"},
        {"witnessed": "logged", "a witness batch": "a control log batch", "witness": "control log"},
    ),
    (
        "",
        {"pledges": "expiry_records", "pledge": "expiry_record"},
        {"a pledge": "an expiry record", "pledges that": "records that", "pledges nothing": "records nothing"}
        | {"pledge": "expiry record"},
    ),
    (
        r"ledger/",
        {"vouch_for_single_copies": "accept_single_copies", "vouching": "accepting_single_copies"}
        | {"vouched": "needs_one_copy", "vouch": "accept_single_copy"},
        {},
    ),
    (
        r"storage/(?!endorsing)|archive/",
        {"vouched_for": "advertised_by"},
        {"vouched for": "advertised", "vouches for": "advertises", "vouch for": "advertise"}
        | {"vouching for": "advertising"},
    ),
    (
        CONTROL + r"|tests/members|sim/",
        {"vouched_for": "confirmed_current", "unvouched": "unconfirmed", "vouched": "confirmed"}
        | {"vouch": "confirm"},
        {
            "vouched for": "confirmed",
            "vouches for": "confirms",
            "vouch for": "confirm",
            "unvouched": "unconfirmed",
        },
    ),
]
MOVES = {
    "src/beamloop/control/agent/trial_permit.py": "src/beamloop/control/agent/trial_lock.py",
    "src/beamloop/control/members/witnessed.py": "src/beamloop/control/members/logged.py",
    "tests/control/test_witness.py": "tests/control/test_control_log.py",
    "tests/control/test_signed_witness.py": "tests/control/test_signed_control_log.py",
    "tests/ledger/books.py": "tests/ledger/entries_by_epoch.py",
    "tests/ledger/test_tally.py": "tests/ledger/test_join.py",
}


def new_name(path: str, name: str) -> str:
    for files, names, _ in RULES:
        if re.search(files, path):
            for old, new in names.items():
                name = re.sub(rf"(?<![A-Za-z]){old}(?![A-Za-z])", new, name)
                if old.islower():
                    name = re.sub(rf"(?<![A-Za-z]){old.upper()}(?![A-Za-z])", new.upper(), name)
    return name


def new_code(path: str, code: str) -> str:
    def rename(found: re.Match[str]) -> str:
        before = code[: found.start()]
        if found[0] == "floor" and before.endswith(("np.", "math.")):
            return "floor"
        if "tag_tally" in found[0] or (found[0] == "tally" and before.endswith("verdicts.counts.")):
            return found[0]
        if found[0] == "trial_permit":
            return "trial_lock"
        if found[0] == "permit" and before.endswith(("head.", "head().")):
            return "trial_lock"
        if found[0] == "FLOOR_KEY":
            return "MIN_TERM_KEY"
        return new_name(path, found[0])

    return re.sub(
        r"\w*(?:book|tally|accounts|shelf|desk|floor|permit|witness|pledge|vouch)\w*",
        rename,
        code,
        flags=re.I,
    )


def new_prose(path: str, text: str) -> str:
    parts = re.split(r"(`[^`]*`)", text)
    for index, part in enumerate(parts):
        if index % 2:
            parts[index] = new_code(path, part)
            continue
        for files, _, words in RULES:
            for old, new in words.items() if re.search(files, path) else ():
                part = re.sub(rf"\b{old}(s?)\b", rf"{new}\1", part)
                part = re.sub(rf"\b{old.capitalize()}(s?)\b", rf"{new.capitalize()}\1", part)
        parts[index] = part.replace("WITNESS", "CONTROL_LOG")
    return "".join(parts)


def new_source(path: str, source: str) -> str:
    starts = [0, *(found.end() for found in re.finditer("\n", source))]
    docstrings = {
        node.lineno
        for node in ast.walk(ast.parse(source))
        if isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)
    }
    pieces, done = [], 0
    for token in tokenize.generate_tokens(io.StringIO(source).readline):
        if token.type not in (tokenize.STRING, tokenize.COMMENT):
            continue
        start, text = starts[token.start[0] - 1] + token.start[1], token.string
        if token.type == tokenize.COMMENT or token.start[0] in docstrings:
            text = new_prose(path, text)
        elif text.startswith(("f", "rf")):
            text = re.sub(r"\{[^{}]*\}", lambda found: new_code(path, found[0]), text)
        pieces += [new_code(path, source[done:start]), text]
        done = start + len(token.string)
    return "".join([*pieces, new_code(path, source[done:])])


def main() -> None:
    listed = subprocess.check_output(["git", "ls-files", "*.py", ":!journal"], text=True).split()
    tests = {}
    for path in listed:
        source = Path(path).read_text()
        if (changed := new_source(path, source)) != source:
            Path(path).write_text(changed)
        for old, new in zip(
            *(re.findall(r"def (test_\w+)", text) for text in (source, changed)), strict=True
        ):
            if old != new:
                tests |= {rf"\b{old}\b": new, rf"::{old[5:]}\b": f"::{new[5:]}"}
    for old, new in MOVES.items():
        if "/test_" in old:
            before, after = Path(old).stem, Path(new).stem
            tests |= {rf"\b{before}\b": after, rf"/{before[5:]}::": f"/{after[5:]}::"}
    for page in [*Path("docs").rglob("*.md"), *Path("tests/tiers").glob("*.json")]:
        text = page.read_text()
        for old, new in tests.items():
            text = re.sub(old, new, text)
        page.write_text(text)
    for old, new in MOVES.items():
        subprocess.check_call(["git", "mv", old, new])
    subprocess.check_call(["git", "mv", "experiments", "journal/experiments"])


if __name__ == "__main__":
    main()
