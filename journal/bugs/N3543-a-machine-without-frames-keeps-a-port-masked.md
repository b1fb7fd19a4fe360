# N3543: a machine that gets no more frames keeps a port masked

**State.** Fixed.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** One machine lacked a port, and then lost all its receivers while its gateway ran on. The other machine's frames were whole, and stayed masked.

**Cause.** A gateway tells the boards of its dead ports twice a second, and only frames change those.

**Fix.** A gateway forgets its dead ports once the other machines' claims have gone on for 5 s while it had no frame. A pause between acquisitions moves no claim, so it changes nothing.

**Test.** `test_a_machine_that_gets_no_more_frames_keeps_no_port_masked` was an expected failure.

**Cost.** None. The mask is lifted about 15 s after that machine's last frame.
