# N601: a second disk is lost before repair has ended

**State.** Beyond fixing.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** The acknowledged frames that two lost disks shared, and the archive lacked, are gone.

**Why no fix is possible.** The brief asks for two copies, and once both are destroyed nothing holds the bytes. Repair takes some
time however soon it begins. Damage that is silent can be found only by reading, so a quicker scrub would narrow the gap and not
close it. It was not made quicker.

**Test.** The expected failure in `tests/storage/test_two_copies.py`.
