"""The steps of the reducer: photons, masks, peaks and profiles."""
