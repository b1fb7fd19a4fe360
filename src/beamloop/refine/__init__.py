"""The compute centre: brokers, and the workers that index hits."""
