# N3991: a gateway went by the centre's secret, and saved nothing

**State.** Fixed before any release had it.

**Rank.** 3

**Found by.** A model that tested the fix of N710 on real processes, and had not written it.

**How it showed.** `node.*` was deleted from a whole credentials folder, to leave the gateway with `gateway.secret`. It started, and every edge node turned it away.

**Cause.** A program goes by the highest secret that it can read, which was now the centre's.

**Fix.** It ends at its start, and says which files to leave. The manual says so too. Preferring `gateway.secret` would have left `steer.token` on that machine, and broken a machine of the centre that has the file by mistake.

**Test.** `net/every_secret::a_gateway_that_still_has_the_centres_secret_is_told_so_at_its_start`.

**Cost.** None.
