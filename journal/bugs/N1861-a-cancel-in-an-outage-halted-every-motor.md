# N1861: the cancel of a tune in an outage halted every motor

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** With the store paused, "End the tune here" halted a gateway's other knob and a motor record, which a person was driving.

**Cause.** The halt that stands in for a cancel ([N1407](N1407-cancel-needed-the-store.md)) named no knobs.

**Fix.** It names those of the tune's move. With no such move under way it halts nothing, and only bars the next. A gateway without `stop_knobs` still halts all of its own, as it does for any cancel.

**Test.** `tests/control/test_halts.py::test_the_cancel_of_a_tune_in_an_outage_halts_only_its_own_knobs`, of which three cases failed first. The finder's case passes on real processes.

**Cost.** None.

**Rank.** 2
