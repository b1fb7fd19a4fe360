# N3942: the meaning of an alarm was read from its English

**State.** Fixed.

**Found by.** A model that reviewed the design of 0.7.0.

**How it showed.** Several kinds matched no pattern. A closed control store was shown as a faulty motor. Hot pixels were
information until their warning gained the words "in the last few seconds". Many conditions said "The frames are saved"
or "Nothing is lost", also beside one that said the opposite.

**Cause.** Nodes sent sentences, and the API matched them with regular expressions.

**Fix.** An alarm is made with a code, which travels beside the sentence. A table of fixed openings serves nodes of
0.7.0. A warning is stored as text, and programs read the name before its colon, so that name is its code. Where one
name had two meanings, a second name follows it, as in `detector: hot pixels:`. New first names would have broken those
programs. No condition vouches for the data: only the answer on saving does, from counts.

**Test.** `tests/api/test_alarm_codes.py`.

**Cost.** While a ledger of 0.7.0 leads, its warnings with two meanings get the condition of their first name.
