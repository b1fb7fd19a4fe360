"""Long-term copies at the compute centre."""
