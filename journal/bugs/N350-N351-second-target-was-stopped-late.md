# N350, N351: a knob's earlier move was stopped late, or not at all

- **Found by** a model that reviewed the fix of N304 on real processes. That fix caused both.
- **How they showed:** A plan's cleanup gave a moving knob a new target. With the first of two APIs paused, the stop came after 5.3 s (N350).
  If another knob rested just over its tolerance from its setting, no stop came (N351).
- **Causes:** The look for other moving motors asked the addresses in turn. And it compared a readback with the target, whereas the agent compares it with
  the readback at which the knob settled, which may itself be one tolerance off.
- **Fix:** The look asks all addresses at once, as a stop does, and allows twice the tolerance. It costs nothing more.
- **Tests:** the last two of `tests/api/test_scan_positions.py`.
