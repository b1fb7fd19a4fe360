"""A replay is one epoch, however long it takes and whatever its pace."""

import pytest
from msgspec.structs import replace

from beamloop.adapters.replay.run import new_series
from beamloop.adapters.replay.setup import RATE_HZ
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.catalogue import Catalogue
from beamloop.control.agent.counter.dating import Dating
from beamloop.control.agent.evidence import Span
from beamloop.control.agent.headers import HeaderCheck
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import AgentState
from beamloop.control.agent.timeline import Timeline
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import KnobReading
from tests.control.bench import Bench


@pytest.mark.parametrize(
    ("total", "frames_a_second"),
    [(1, 1), (3000, 0.3), (140_000, 800), (1_000_003, 20), (1_500_000, 6000), (10**9, 10**5)],
)
def test_all_frames_of_a_replay_lie_in_its_first_epoch_though_none_is_seen_saved(total, frames_a_second):
    sent, now, series, config = 0, 0.0, new_series(), InstrumentConfig("instrument:1", counter_lag_s=0.0)
    cluster = Cluster(DetectorConfig("g", RATE_HZ), config, IndexingConfig("c"), Bench().cluster.node)
    catalogue = Catalogue(EpochMap())
    headers = HeaderCheck(catalogue.geometry_of, {})
    timeline = Timeline(config, 1, None, None, Dating(lambda: now, RATE_HZ), headers)
    sequencer = Sequencer(cluster, AgentState(), timeline, catalogue, "agent0", now)

    def read():
        sequencer.counting.on_counter((replace(series, captured=sent),), Span(now, now))
        sequencer.on_knobs(KnobReading({}, moving=False, stamp=""), now, Span(now, now))

    read()
    read()
    while sent < total:
        sent = min(sent + 1 + total // 5000, total)
        now = sent / frames_a_second
        read()
        assert (timeline.epoch.number, timeline.epoch.kind, timeline.open) == (0, "steady", True)
        assert timeline.frame == sent
