"""The compute centre's brokers and workers under load."""
