"""The logbook: notes, who changed what and why, and the conditions, in the order of time. It stores nothing itself."""
