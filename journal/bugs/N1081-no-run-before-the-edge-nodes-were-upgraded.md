# N1081: no run in an outage before the edge nodes were upgraded

**State.** Fixed.

**Found by.** A model that tested the core.

**How it showed.** With agent and gateway upgraded and the edge nodes not, none of a series' 2,397 frames was saved in an outage of the store. It was never released.

**Cause.** The gateway gave up its permit as soon as a new agent read it, though no register existed.

**Fix.** Runs go by permit while anybody needs that. The agent reads as one of release 0.5 does, until no edge node says that it keeps no register.

**Test.** `control/runs_in_an_upgrade::a_series_gets_its_run_without_the_store_while_the_edge_nodes_keep_no_register`, which failed first. The finder's case passes on real processes.

**Cost.** Until the last edge node is upgraded, each restart of the gateway makes run numbers jump by 20,000.

**Rank.** 2
