"""Whose tokens a machine keeps."""

import shutil
from pathlib import Path

from msgspec.structs import replace

from beamloop.net.tokens import renew_tokens
from beamloop.net.trust.credentials import make_credentials
from tests.storage.site import Site


def test_a_change_of_data_gives_every_machine_the_same_new_tokens(tmp_path):
    def tokens(machine):
        return {it.read_text() for it in (tmp_path / machine).glob("*.token")}

    shutil.copytree(make_credentials(tmp_path / "a").folder, tmp_path / "b")
    old = tokens("a")
    for machine in "ab":
        cluster = replace(Site().cluster, credentials=str(tmp_path / machine))
        renewed = [renew_tokens(replace(cluster, data=it)) for it in ("first", "./first/", "next", "next")]
        assert renewed == [False, False, True, False]
    assert tokens("a") == tokens("b") and len(tokens("a") - old) == 2


def test_the_shipped_service_may_write_the_tokens_beside_its_cluster_file():
    lines = (Path(__file__).parents[2] / "deploy/beamloop.service").read_text().splitlines()
    unit = dict(it.split("=", 1) for it in lines if "=" in it)
    assert Path(unit["ReadWritePaths"].lstrip("-")) == Path(unit["ExecStart"].split()[-1]).with_name(
        "credentials"
    )
