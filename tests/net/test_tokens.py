"""Whose tokens a machine keeps."""

import errno
import hmac
import shutil

import pytest
from msgspec.structs import replace

from beamloop.api.node import _tokens
from beamloop.cli.up import up
from beamloop.net.tokens import renew_tokens
from beamloop.net.trust.credentials import make_credentials
from beamloop.net.trust.ranks import Trust
from tests.control.bench import Bench
from tests.members.test_earlier_experiments import write_whole
from tests.storage.site import cluster_of


def test_a_change_of_data_gives_every_machine_the_same_new_tokens(tmp_path):
    def tokens(machine):
        return {it.read_text() for it in (tmp_path / machine).glob("*.token")}

    shutil.copytree(make_credentials(tmp_path / "a").folder, tmp_path / "b")
    old = tokens("a")
    for machine in "ab":
        cluster = replace(cluster_of([]), credentials=str(tmp_path / machine))
        renewed = [renew_tokens(replace(cluster, data=it)) for it in ("data", "./data/", "next", "next")]
        assert renewed == [False, False, True, False]
    assert tokens("a") == tokens("b") and len(tokens("a") - old) == 2


@pytest.mark.parametrize("data", ["data", "next"])
def test_an_upgrade_replaces_the_random_tokens_of_an_earlier_release_once(tmp_path, data):
    keys = make_credentials(tmp_path / "keys").folder
    for name in "view.token", "steer.token", "tokens.noted":
        (keys / name).write_text("drawn by release 0.6")
    cluster = replace(cluster_of([]), credentials=str(keys), data=data)
    assert [renew_tokens(cluster), renew_tokens(cluster)] == [True, False]
    assert not any("drawn" in path.read_text() for path in keys.glob("*.token"))


def test_an_upgrade_keeps_the_tokens_that_release_0_6_gave_a_later_experiment(tmp_path):
    keys = make_credentials(tmp_path / "keys")
    for name in "view.token", "steer.token":
        purpose = f"beamloop: {name} of data/experiments/team-b".encode()
        (keys.folder / name).write_text(hmac.new(keys.secrets[Trust.HUTCH], purpose, "sha256").hexdigest())
    assert not renew_tokens(replace(cluster_of([]), credentials=str(keys.folder), experiment="team-b"))


@pytest.mark.parametrize("change", [{"data": "next"}, {"experiment": "next"}])
def test_a_copy_of_the_first_credentials_never_lets_the_last_team_back_in(tmp_path, change):
    made, keys = make_credentials(tmp_path / "made").folder, tmp_path / "keys"
    cluster = replace(cluster_of([]), credentials=str(shutil.copytree(made, keys)))
    assert not renew_tokens(cluster)
    for _ in range(2):
        shutil.copytree(made, keys, dirs_exist_ok=True)
        renew_tokens(replace(cluster, earlier_experiments=(cluster.experiment,), **change))
        assert not any(it.read_text() == (made / it.name).read_text() for it in keys.glob("*.token"))


def test_a_new_api_machine_gets_no_earlier_tokens_from_a_machine_without_an_api(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_, **__: None)
    token = make_credentials(tmp_path / "keys").folder / "steer.token"
    tokens = [token.read_text()]
    for data in "data", "next":
        write_whole(replace(Bench().cluster, credentials="keys", data=data), tmp_path / "cluster.toml")
        up(tmp_path / "cluster.toml", machine="edge0")
        tokens.append(token.read_text())
    assert tokens[0] == tokens[1] != tokens[2]


def test_credentials_that_were_never_used_do_not_bring_back_the_first_teams_tokens(tmp_path):
    shutil.copytree(make_credentials(tmp_path / "unused").folder, tmp_path / "used")
    for keys, data in ("used", "first"), ("used", "next"), ("unused", "next"):
        renew_tokens(replace(cluster_of([]), credentials=str(tmp_path / keys), data=data))
    assert (tmp_path / "unused/steer.token").read_text() == (tmp_path / "used/steer.token").read_text()


def test_an_api_with_read_only_credentials_serves_this_experiments_tokens(tmp_path, monkeypatch, caplog):
    def fail_to_write(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    keys = make_credentials(tmp_path / "keys").folder
    (keys / "steer.token").write_text("drawn by release 0.6")
    cluster = replace(cluster_of([]), credentials=str(keys))
    with monkeypatch.context() as read_only:
        read_only.setattr("beamloop.net.tokens.replace_file", fail_to_write)
        served = _tokens(cluster, loopback=False)
    assert "cannot be replaced: Read-only file system" in caplog.text
    assert renew_tokens(cluster)
    assert served == tuple((keys / name).read_text().strip() for name in ("view.token", "steer.token"))
