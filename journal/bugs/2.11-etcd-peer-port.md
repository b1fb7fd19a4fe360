# 2.11: any local user reached etcd's peer port

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** Without credentials, the user `nobody` read and wrote the store there.

**Cause.** etcd serves its client API to its peers too.

**Fix.** Without credentials a member meets its peers on a Unix socket. `net/user_gate.py` holds the port, and passes on
only its own user's connections.

**Test.** `tests/control/test_etcd_harm.py`.

**Cost.** One small process for each such store node, and a hop for etcd's traffic. Another user can still take the port
of a store node that is down, which credentials prevent.

**Tried.** Certificates of their own would change the peer URLs on existing disks. A gate inside the store node would
stop its member whenever that process is paused.
