# After a gateway's restart, overdue series counted under a later setting, or stayed unsaved

**Found by.** A model that tested the connectors on real processes, and had not written them.

**How it showed.** A standby was paused with short series in its sockets, and the leader was restarted. When the standby woke, their
images lay in a steady epoch of a later setting. Once, seven series stayed unlisted and unsaved.

**Cause.** A new book has seen no image of the newest series, so it takes a lower number for a reboot, and the agent took those frames to
be newer than all that it had counted. Series that were rightly called overdue waited for an `end` that the new book never got.

**Fix.** A series whose time is in doubt, and that is listed after one with a higher number, is `misjudged`, whichever the reason. Overdue series
wait for `end` only until the running series has had no image for 10 s.

**Test.** `test_series_of_a_paused_gateway_are_saved_in_transitions_though_no_book_has_seen_the_last_end` in `tests/adapters/test_dectris_series.py`.

**Cost.** If overdue images turn up while a series waits over 10 s for a trigger, the rest of that series goes to a transition.
