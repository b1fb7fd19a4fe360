"""The whole pipeline through faults and overloads."""
