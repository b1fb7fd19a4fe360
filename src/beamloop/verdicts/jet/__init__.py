"""How the jet wanders, steps and is upset by a move, and the levels that are left when that is allowed for."""
