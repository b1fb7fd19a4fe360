"""The control log: a second record of epochs, commands and watermarks on the edge nodes."""
