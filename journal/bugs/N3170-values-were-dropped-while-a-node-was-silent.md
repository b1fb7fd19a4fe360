# N3170: newly declared values were dropped while a node was silent

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** With the archive cut off, edge nodes acknowledged frames and threw their values away.

**Cause.** A gate wanted to hear every node's build before it raised the stored format, and stripped values until then.

**Fix.** The gate is deleted. It served only running nodes of 0.6. The first values that an edge node or an API process gets raise the format, and are stored, declared or not.

**Test.** `test_no_frame_is_acknowledged_without_its_values_whatever_other_nodes_say`. The cases `silent_archive_costs_newly_declared_values` and `declared_values_are_dropped_while_a_node_is_silent` pass: 0 of 3,667 and 0 of 1,025 frames lack values.

**Cost.** A node of 0.6 that still runs when the first value comes stops. The changelog of 0.7.0 already said to upgrade all machines first.
