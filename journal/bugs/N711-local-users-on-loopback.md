# N711: other users of the machine, on loopback

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it shows.** Every local user could view. Where the kernel cannot tell users apart, every one could steer. Without credentials, another user can take the port of a node that is down.

**Cause.** The API asked who it was only for commands, and took everybody for the owner if the kernel did not say.

**Fix.** One rule: whoever is not known as the owner or root needs a token, to view as well. What is left concerns clusters without credentials, which `init`
never makes: a dialler does not check whose port it has reached, and on such a kernel everybody is admitted. Checking the listener's user would lock root out of
another user's cluster, and would not cover etcd's own connections. Always making credentials would cure both, and was not tried.

**Test.** `test_on_loopback_whoever_is_not_known_as_the_owner_needs_a_token` in `tests/api/test_guard.py`. The rest: `test_without_credentials_nobody_unknown_is_admitted`
in `tests/net/test_ranks.py`, an expected failure.

**Cost and limits.** A scraper or viewer that runs as another local user now needs `view.token`.
