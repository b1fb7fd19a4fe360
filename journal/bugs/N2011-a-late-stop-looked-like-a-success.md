# N2011: a stop that came too late looked like a success

**State.** Fixed.

**Found by.** A model that used the page of release 0.6.0 in Chromium.

**How it showed.** The API was paused for 5 s during a move, and Stop was pressed. The page said "Stopping…" for 4.9 s. It then ticked "The move has settled" and "Nothing is moving any more", though the whole move had been made.

**Cause.** A stop that waits halts the motors before it is decided, and is then rejected with `nothing_moves`. The page took every slow rejection of that kind for such a halt.
Its timer for "No answer yet" was also cancelled before the stop was sent. The terminal and the Python client had a like fault: they ignored `too_late` in an accepted stop.

**Fix.** The page reads the decisions on the moves that were under way at the press, and says that the stop halted them, came too late, or may have halted nothing. It says "No answer yet" after 0.8 s.
`steer --stop` waits up to 3 s for the motors to rest, and exits with 1 if the stop came too late. After a slow rejection it says what became of the last move. `wait_for_move` raises `Refused`,
as it already did for a stop that came a moment later still.

**Test.** `api/late_stops`, in Chromium, the terminal and Python, against the real agent.

**Cost.** `steer --stop` returns once the motors rest, where it returned once they had been told.

**Rank.** 2
