# N4041: an agent that had just started let a map leave out saved frames

**State.** Fixed.

**Rank.** 3

**Found by.** A model that ran the case of [N3124](N3124-a-map-lacked-frames-while-the-agent-was-down.md) again.

**How it showed.** The only agent came back while a map waited for it. The map had 840 of 2,473 saved frames. It said that it left out the newest, but a moment later it would have had them all.

**Cause.** Any sign of life within the wait passed for an agent that is at work and cannot get further, even one from its last moment.

**Fix.** Only the first half of the wait counts. After a later start the answer is 503, and the client asks again.

**Test.** `test_an_agent_that_has_only_just_started_does_not_pass_for_one_that_cannot_get_further` in `tests/shots/test_corrections.py`. The case then passed three times of three. No other model has tried the fix.

**Cost.** None.
