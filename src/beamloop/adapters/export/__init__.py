"""The files that a team leaves with: CXI, geometry and stream for each epoch, a table of epochs, and a report."""
