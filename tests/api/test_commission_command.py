"""How `beamloop commission` ends when it is told to."""

import signal
from unittest import mock

import pytest
import typer

from beamloop.cli.commission import commission


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGHUP])
def test_a_repeated_signal_does_not_cut_the_way_back_short(ending):
    done = []

    def procedure(plan, progress):
        try:
            signal.raise_signal(ending)
        except KeyboardInterrupt:
            signal.raise_signal(ending)
            done.append("went back")
            raise

    usual = signal.signal(ending, signal.SIG_DFL)
    try:
        with mock.patch("beamloop.api.client.client.connect") as connect:
            connect.return_value.__enter__.return_value.commission = procedure
            with pytest.raises(typer.Exit):
                commission("jet_um", yes=True)
        assert done == ["went back"] and signal.getsignal(ending) == signal.SIG_DFL
    finally:
        signal.signal(ending, usual)
