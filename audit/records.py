"""A run's folder: `record.json.gz` from the clients, and a `disks-MACHINE.json.gz` from each machine."""

import gzip
import json

from audit.disks import holders
from audit.patterns import is_weak
from audit.runs import frames_in


def save(folder, name, content):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{name}.json.gz").write_bytes(gzip.compress(json.dumps(content).encode(), 6))


def _choose_versions(record):
    """Of each kind of outcome, those that count: of the indexing version that their epoch ends with."""
    disks, newest = record["disks"], {}
    for result in (each for each in record["final"] if each["indexing"]["version"]):
        newest |= {(result["run"], frame): result["indexing"]["version"] for frame in frames_in(result)}
    for name in [name for name in disks if " in " in name]:
        fact, version = name.split(" in ")
        disks[fact] |= {
            key: nodes for key, nodes in disks[name].items() if newest.get(key, 0) == int(version)
        }


def load(folder):
    def read(path):
        return json.loads(gzip.decompress(path.read_bytes()))

    (path,) = folder.rglob("record.json.gz")
    nodes = {name: facts for each in folder.rglob("disks-*.json.gz") for name, facts in read(each).items()}
    record = read(path) | {"disks": holders(nodes), "disks_read": sorted(nodes)}
    _choose_versions(record)
    # A weak frame is whatever its threshold made it, which `weak_frames_follow_the_threshold` judges.
    for block in record["blocks"] if record["weak"] else []:
        for place, frame in enumerate(block["frames"]):
            if is_weak(block["run"], frame):
                block["hits"][place] = (block["run"], frame) in record["disks"]["hits"]
    return record
