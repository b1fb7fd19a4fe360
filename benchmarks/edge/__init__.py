"""From the detector to two saved copies."""
