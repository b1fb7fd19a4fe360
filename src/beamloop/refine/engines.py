"""A worker's indexers. Each hit is indexed by the one that its epoch names, whatever this machine's cluster file says.

The name comes over the network, so it can only choose among the built-in indexer and the installed plug-ins. Code
named as `module:function` runs only if this machine's own file names it too.
"""

import asyncio
import logging

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import InputError
from beamloop.model.indexing import Indexer
from beamloop.net.host import Host
from beamloop.refine.engine import Engine, engine_for
from beamloop.refine.plugin_engine import REFUSED_FOR_S, PluginEngine

log = logging.getLogger(__name__)


class Engines:
    """The cluster file's indexer is prepared at the start, and any other when it is first asked for."""

    def __init__(self, host: Host, cluster: Cluster, node: Node, own: Engine | None) -> None:
        self.own = own or engine_for(host, cluster, node)
        self._host, self._cluster, self._node = host, cluster, node
        self._own_indexer = Indexer(cluster.indexing.indexer, cluster.indexing.options)
        self._engines = {self._own_indexer: self.own}
        self._others: dict[Indexer, asyncio.Task[Engine | None]] = {}

    @property
    def start_s(self) -> float:
        """How long a slot is idle after its try has been stopped."""
        return max((it.start_s for it in self._engines.values() if isinstance(it, PluginEngine)), default=0.0)

    def is_own(self, indexer: Indexer) -> bool:
        return not indexer.name or indexer == self._own_indexer

    async def other(self, indexer: Indexer) -> Engine | None:
        """None if it cannot run here. One that has failed to start is tried again after `REFUSED_FOR_S`."""
        if indexer not in self._others:
            self._others[indexer] = asyncio.create_task(self._start(indexer))
        return await asyncio.shield(self._others[indexer])

    async def close(self) -> None:
        for task in self._others.values():
            task.cancel()
        for engine in list(self._engines.values()):
            if isinstance(engine, PluginEngine):
                await engine.close()

    async def _start(self, indexer: Indexer) -> Engine | None:
        log.warning(
            "some epochs name the indexer `%s`, and this cluster file `%s`", indexer, self._own_indexer
        )
        if ":" in indexer.name and indexer.name != self._own_indexer.name:
            log.error("`%s` is no installed plug-in, so its hits are left to other workers", indexer.name)
            return None
        indexing = replace(self._cluster.indexing, indexer=indexer.name, options=indexer.options)
        try:
            engine = engine_for(self._host, replace(self._cluster, indexing=indexing), self._node)
            self._engines[indexer] = engine
            await engine.prepare()
        except InputError as error:
            log.error("its hits are left to other workers: %s", error)
            asyncio.get_running_loop().call_later(REFUSED_FOR_S, self._others.pop, indexer)
            return None
        return engine
