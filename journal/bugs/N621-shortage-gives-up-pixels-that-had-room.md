# N621: a shortage gives up pixels that could have had a copy

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** While no partner had room, pixels were given up though their node's own disk had. With raw lanes on slow
disks, acknowledged pixels used as little as 46% of the disks.

**Cause.** First copies were kept only for a full network. Slow disks wrote third copies and repeated blocks (N617, N620).

**Fix.** A node whose partners take only rows says that it `keeps` records. It syncs them alone, and copies them once there is
room. Slow disks are now used to 79% or more.

Slow disks keep two copies of fewer hits, where they could keep one of twice as many. Both cannot be had from
the same writes, and only two copies can be acknowledged. So that stays.

**Second fix.** After a node restarted on a full network, second copies flowed at about half the rate for 5 s or more.
A node that reaches no other now keeps first copies (N623).

A trace confirms the sharing. The restarted node finds its partner's link taken by its own neighbour, shuns that partner for 10 s,
and so takes half of the next link. Four changes were tried in virtual time, against the test's 171 hits a second and today's 128. None was kept.

| Change | Hits a second |
|---|---|
| A node that returns is not shunned | 143 |
| No partner is shunned for a narrow way | 152 |
| None is while another is shunned, and the node's own rate counts from its first copy | 137 |
| The same, and a return ends a shun at once | 143 |

Each of those removed one of three causes. A trace of every node's partner and rate, twice a second, showed all three:

| Added in turn | Hits a second |
|---|---|
| No partner is shunned for a narrow way | 131 |
| A node that returns is used again at once while the network is full | 162 |
| What a node finds with one copy at its start is repaired over one connection, not four, while the network is full | 174 |

But a partner whose link alone is narrow must still be left. A partner's own report of all that it takes told the two cases apart, but came a quarter of a second late,
and one seed of that test fell from 90% to 77%. The rule that stays is simpler: a partner is judged only once it has been the partner for the second over which the rate is measured.
The restarted node had been judged by a rate that was still rising from zero. That gives 174 too.

It keeps none while two others are merely silent: that was tried, and caused N1121.

**Test.** `tests/edge/test_rows_ahead.py`, `test_pixels_get_a_first_copy_while_only_one_disk_has_room`, seen failing without
the fix. It was not run on real processes. `test_every_link_carries_second_copies_soon_after_a_restart` in
`test_short_machines.py` was expected to fail, and passes.

**Cost.** The last disk with room fills too.
