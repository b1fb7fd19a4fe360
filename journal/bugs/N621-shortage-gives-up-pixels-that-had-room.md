# N621: a shortage gives up pixels that could have had a copy

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** While no partner had room, pixels were given up though their node's own disk had. With raw lanes on slow
disks, acknowledged pixels used as little as 46% of the disks.

**Cause.** First copies were kept only for a full network. Slow disks wrote third copies and repeated blocks (N617, N620).

**Fix.** A node whose partners take only rows says that it `keeps` records. It syncs them alone, and copies them once there is
room. Slow disks are now used to 79% or more.

**What is left.** Slow disks keep two copies of fewer hits, where they could keep one of twice as many. Both cannot be had from
the same writes, and only two copies can be acknowledged. After a node restarts on a full network, second copies flow at about
half the rate for 5 s or more, probably because nodes share a partner. Going back to the old partner had been tried before 0.5.0.
A node that reaches no other now keeps first copies (N623).

A trace confirms the sharing. The restarted node finds its partner's link taken by its own neighbour, shuns that partner for 10 s,
and so takes half of the next link. Four changes were tried in virtual time, against the test's 171 hits a second and today's 128. None was kept.

| Change | Hits a second |
|---|---|
| A node that returns is not shunned | 143 |
| No partner is shunned for a narrow way | 152 |
| None is while another is shunned, and the node's own rate counts from its first copy | 137 |
| The same, and a return ends a shun at once | 143 |

It keeps none while two others are merely silent: that was tried, and caused N1121.

**Test.** `tests/edge/test_rows_ahead.py`, `test_pixels_get_a_first_copy_while_only_one_disk_has_room`, seen failing without
the fix. It was not run on real processes. `test_every_link_carries_second_copies_soon_after_a_restart` in
`test_short_machines.py` is expected to fail.

**Cost.** The last disk with room fills too.
