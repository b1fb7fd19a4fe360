# N1164: Use failed before the first result

**State.** Fixed.

**Found by.** An existing test. A model traced it.

**How it showed.** A press of Use just after the page had loaded gave a script error, and filled in nothing.

**Cause.** The list of epochs can come before the first result.

**Fix.** Use waits for that result.

**Test.** `test_a_knob_may_have_the_name_of_a_property_of_the_form` met it by chance. It now also holds the stream back until Use has been pressed.

**Cost.** None.

**Rank.** 3
