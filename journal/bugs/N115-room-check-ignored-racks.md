# The check of room before `retire` ignored racks

**Found by.** A model.

**How it showed.** One rack was left with only a small node. The drain filled it and never ended, and later frames had
both copies in the other rack.

**Cause.** The drain needs a copy in two racks, but the check added up all the room.

**Fix.** A rack counts for at most one copy of everything, as a disk already did.

**Test.** `tests/members/test_placing.py`.

**Cost.** None.
