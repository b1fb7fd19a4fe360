# N3661: a restarted edge node was not heard for 8 s, and held everybody's rows

**State.** Fixed.

**Rank.** 2

**Found by.** A model that ran the surge with full hits on 16 machines, and another that read its record.

**How it showed.** For 8 s after a machine came back from a power loss, over half of the new frames were not counted, and results were up to 2 s old. Nothing was lost.

**Cause.** It was the only node with room for pixels, so all others chose it for the second copies of their rows too. The ledgers had no word from it meanwhile, and a batch counts only once both holders have reported it.
Its feed sent nothing until it had read a megabyte of old tables, and a follower hangs up after 2 s. That this read was so slow is inferred, and was not traced.

**Fix.** New batches go to a follower while old ones are being read. Batches without pixels stay with the usual partner for as long as that takes rows.

**Test.** `test_new_batches_reach_a_follower_while_a_busy_disk_takes_seconds_for_the_old_ones` in `tests/storage/test_client.py`, and `test_rows_stay_with_a_partner_that_has_no_room_for_pixels` in `tests/storage/test_writer.py`.

**Cost.** A node that is full of pixels uses its room for rows up to twice as fast while others have room.
