# N3159: a source's odd value cost the frame or the gateway

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** An unknown tag lost the frame, a time of None ended the gateway, and an undeclared value and the mask of a
masked array were dropped in silence.

**Cause.** One function read all values inside one `try`, and only declared values had a rule of their own.

**Fix.** `adapters/source/shot.py` reads every value by one rule: what cannot be used is left out and named. It takes None, masked
elements, arrays of one element, bytes, dates, and ids that are doubles. Masked pixels become invalid. A shot without a time gets
the earliest that it can have. Only a missing slot on which the calibration or the tag depends still costs the frame, which is
then listed as missing.

**Test.** `adapters/source::an_odd_value_costs_only_itself_and_is_named` and the four tests after it. Its four cases failed
before, and pass unchanged. The test that an unknown tag refuses the frame asserted the bug, and was replaced.

**Cost.** None.
