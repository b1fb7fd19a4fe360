# 4.19: `Http://` sent the token in the clear

**Found by.** A model that tested the operator's tools and had not written the code.

**How it showed.** A plain HTTP server off loopback received the token.

**Cause.** The check compared the scheme as it was spelt.

**Fix.** Addresses are kept with their scheme in small letters.

**Test.** `tests/api/test_client_steering.py`, `test_a_token_is_kept_from_plain_http_however_that_is_spelt`.

**Cost.** None.
