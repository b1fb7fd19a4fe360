"""How long a ledger that has been late leaves the lease to another."""

from collections.abc import Callable, Sequence, Sized

from beamloop.control.handover import PATIENT_FOR_S, Fitness, Handover
from beamloop.net.host import Host

LONGEST_PATIENCE_S = 600.0  # One ledger may have recovered meanwhile, and only leading shows that.


class LedgerPeers(Handover):
    def __init__(
        self, host: Host, addresses: Sequence[str], edge_nodes: Sized, fitness: Callable[[], Fitness]
    ) -> None:
        super().__init__(host, addresses, fitness, edge_nodes)
        self.fitness = fitness
        self._led_at = self._patient_until = host.now()

    @property
    def has_led_lately(self) -> bool:
        """Then it looks fitter than the leader only because it has less to do."""
        return self._host.now() < self._patient_until

    def note_end_of_tenure(self) -> None:
        self._led_at = self._host.now()
        self._patient_until = self._led_at + PATIENT_FOR_S

    def note_late_results(self) -> None:
        """Whoever leads is late. So if this ledger lost the lease for that, the cause may not have gone."""
        if self.has_led_lately and (now := self._host.now()) < self._led_at + LONGEST_PATIENCE_S:
            self._patient_until = now + PATIENT_FOR_S
            if now < self._may_lag_until:  # It has stood down for being late, and goes on saying so.
                self._may_lag_until = self._patient_until
