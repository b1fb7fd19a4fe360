"""The inside of a lane: its reducer, and which block goes to which node when."""
