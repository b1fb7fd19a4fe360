# N470: a move with a short timeout waited 15 s for a hung API

- **Found by** a model that tested on real processes, as a lead. The model that fixed it showed it with a paused API process.
- **How it showed:** `steer(jet_um=2, timeout_s=0.5)` gave `unknown` after 15 s.
- **Cause:** Each of a move's requests waited 5 s, and the timeout began only after the first.
- **Fix:** The timeout runs from the call, and bounds the questions before the move, down to 1 s each. A timeout of 0 is still one real try.
- **Failed first:** Bounding the command's own request too. An API takes 3 s to say why no agent decides, and that reason was lost.
- **Test:** `test_a_move_with_a_short_timeout_does_not_wait_out_each_question` in `tests/api/test_client_steering.py`. On real processes it now takes 8 s.
- **Cost:** A move whose API is slow is `unknown` sooner, or is rejected as outdated if a question got no answer. Other commands wait as before.
