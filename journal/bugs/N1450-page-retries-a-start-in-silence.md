# N1450: page retries a start in silence

**State.** Fixed.

**Rank.** 3

**Found by.** A model that had not written the code, from reading it.

**How it shows.** The page asked for a tune or a trial for up to 100 s without a word, and a reload did not withdraw the request. So motors could start long after the press.

**Cause.** Only Stop withdrew a start. It had none of a move's other safeguards.

**Fix.** The page says that there is no answer yet. It withdraws the start after 30 s, when it gives up, and after a reload. A tune that has begun by then goes on, and is shown.

**Test.** `test_a_start_without_an_answer_is_withdrawn_in_time_or_by_a_reload` in `tests/api/test_dashboard_commands.py`, in a real browser. There is no case on separate processes. Seen failing without the fix.

**Cost and limits.** None.
