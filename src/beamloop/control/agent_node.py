"""The `agent` role. One agent is active, and any others stand by."""

from contextlib import closing

from beamloop.config.cluster import Cluster, Node
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.tenure import Tenure, resume
from beamloop.control.lease import Lease, lead
from beamloop.control.steering import CommandDecided, SubmitCommand
from beamloop.control.store import open_store
from beamloop.errors import Refused
from beamloop.net.calls import Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    tenure: Tenure | None = None

    async def serve(lease: Lease) -> None:
        nonlocal tenure
        try:
            tenure = Tenure(
                host, store, lease, devices, await resume(host, cluster.instrument, store, lease.term)
            )
            await tenure.run()
        finally:
            tenure = None

    async def submit(request: SubmitCommand, _: memoryview) -> CommandDecided:
        if tenure is None:
            raise Refused("No agent is active.")
        return CommandDecided(await tenure.submit(request))

    def health() -> Health:
        if tenure is None:
            return Health(active=False)
        gauges = {"commands_total": float(tenure.sequencer.head.decisions)}
        return Health(gauges=gauges, alarms=tuple(tenure.troubles.values()))

    router = Router()
    router.call(SubmitCommand, submit)
    answer_health(router, health)
    with closing(open_store(host, cluster)) as store, closing(Devices(host, cluster.instrument)) as devices:
        async with host.listen(node.address, router):
            await lead(host, store, "agent", serve)
