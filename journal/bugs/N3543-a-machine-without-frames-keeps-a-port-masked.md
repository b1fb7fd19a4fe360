# N3543: a machine that gets no more frames keeps a port masked

**State.** Open.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** One machine lacked a port, and then lost all its receivers while its gateway ran on. The other machine's frames were whole, and stayed masked.

**Cause.** A gateway tells the boards of its dead ports twice a second, and only frames change those.

**Fix.** None yet. Ending that machine's gateway lifts the mask. Letting the word lapse without frames was rejected on paper, since the mask would then come and go with each pause between acquisitions.

**Test.** `test_a_machine_that_gets_no_more_frames_keeps_no_port_masked`, an expected failure.

**Cost.** The module is not searched for peaks. Its pixels are stored.
