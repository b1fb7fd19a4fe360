# N711: Other users of the machine, on loopback

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Every local user could view. Where the kernel cannot tell users apart, every one could steer. Without credentials,
another user could take the port of a node that was down.

**Cause.** The API asked who it was only for commands, and took everybody for the owner if the kernel did not say. A dialler never asked.

**Fix.** Whoever is not known as the owner or root needs a token, to view as well. Without credentials, a dialler now checks the listener's
user too, unless it is root, who may work on anybody's cluster.

**Test.** `api/guard::on_loopback_whoever_is_not_known_as_the_owner_needs_a_token` and
`net/own_user::nothing_is_sent_to_a_port_that_another_user_has_taken` fail without the fixes. The second stands in for the kernel's answer,
and was not run with two real users. `net/ranks::without_credentials_nobody_unknown_is_admitted` is an expected failure.

**Cost.** A scraper or viewer that runs as another local user needs `view.token`. Without credentials, each connection asks the kernel once
more.

**Left.** It concerns only clusters without credentials. Root's processes and etcd's own do not check whose port they reach. On a kernel
that names no user, everybody is admitted. Refusing there was tried, and makes the expected failure pass. It was not kept: it refuses the
cluster's own nodes too, so neither the demo nor such a cluster of 0.5.0 would run on that kernel.
