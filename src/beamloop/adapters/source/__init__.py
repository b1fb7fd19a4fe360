"""A source for `adapters.gateway` that users write themselves: a generator of frames, and knobs as plain functions."""
