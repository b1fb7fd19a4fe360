"""What the frame counter's readings mean: runs, counts, the frame rate and clock times."""
