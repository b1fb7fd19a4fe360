"""A run's folder: `record.json.gz` from the clients, and a `disks-MACHINE.json.gz` from each machine."""

import gzip
import json

from audit.disks import holders
from audit.patterns import is_weak


def save(folder, name, content):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{name}.json.gz").write_bytes(gzip.compress(json.dumps(content).encode(), 6))


def load(folder):
    def read(path):
        return json.loads(gzip.decompress(path.read_bytes()))

    (path,) = folder.rglob("record.json.gz")
    nodes = {name: facts for each in folder.rglob("disks-*.json.gz") for name, facts in read(each).items()}
    record = read(path) | {"disks": holders(nodes), "disks_read": sorted(nodes)}
    # A weak frame is whatever its threshold made it, which `weak_frames_follow_the_threshold` judges.
    for block in record["blocks"] if record["weak"] else []:
        for place, frame in enumerate(block["frames"]):
            if is_weak(block["run"], frame):
                block["hits"][place] = (block["run"], frame) in record["disks"]["hits"]
    return record
