# 4.8: names were sent as numbers

**Found by.** A model that tested steering and had not written the code.

**How it showed.** `well=007` reached the gateway as 7.

**Cause.** The command line read as a number whatever looked like one, except for `sample`.

**Fix.** It asks the API which knobs take a name, and keeps those values and file names as typed. So does `beamloop try`.

**Test.** `tests/api/test_client_steering.py`, `test_a_name_reaches_the_instrument_as_it_was_typed`.

**Cost.** One more request for each `steer`.
