"""The live view, which needs no hit: its route, and the pictures that a child process draws."""
