"""The whole pipeline on one machine, and the cost of the drills that check it."""
