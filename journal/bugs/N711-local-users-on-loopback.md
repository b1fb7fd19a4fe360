# N711: Other users of the machine, on loopback

**State.** Fixed, but for etcd's own connections.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Every local user could view. Where the kernel cannot tell users apart, every one could steer. Without credentials,
another user could take the port of a node that was down.

**Cause.** The API asked who it was only for commands, and took everybody for the owner if the kernel did not say. A dialler never asked.

**Fix.** Whoever is not known as the owner or root needs a token, to view as well. Without credentials, a dialler now checks the listener's
user too, unless it is root, who may work on anybody's cluster.

**Test.** `api/guard::on_loopback_whoever_is_not_known_as_the_owner_needs_a_token` and
`net/own_user::nothing_is_sent_to_a_port_that_another_user_has_taken` fail without the fixes. The second stands in for the kernel's answer,
and was not run with two real users.

**Cost.** A scraper or viewer that runs as another local user needs `view.token`. Without credentials, each connection asks the kernel once
more.

**Second fix.** On a kernel that names no user, `up` now makes credentials in `DATA/.credentials`, which only their owner can read, and every process of the cluster uses them. On other kernels,
root's processes now check whose port they have reached as well. They accept root, and the user who owns the experiment's folder.
`net/own_user::up_makes_a_secret_where_the_kernel_cannot_tell_users_apart` and `root_sends_only_to_the_user_whose_cluster_it_is` stand in for the kernel's answers. No such kernel was at hand.

**What failed, or was not chosen.** Refusing everybody on such a kernel refuses the cluster's own nodes too. Making credentials on every kernel would lock out a gateway that was
started before `up`, part the nodes of one machine that run from different folders, and turn on TLS for clusters that work today.

**Third fix.** On a kernel that names no user, a cluster without credentials now uses `~/.beamloop-secret` for its opening proofs, and its
API takes a token that follows from that. So `demo`, `replay`, drills and lone nodes admit no other user. etcd's own members need credentials
there, which `up` makes. `net/ranks::without_credentials_nobody_unknown_is_admitted` and
`api/guard::without_credentials_or_the_kernels_word_only_the_owners_client_can_steer` stand in for the kernel's answers. The cost is that
the demo's dashboard asks for the token, which the demo prints.

**Left.** Without credentials, etcd does not check whose port it reaches.
