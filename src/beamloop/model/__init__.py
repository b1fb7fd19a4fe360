"""The facts that every tier shares: records, epochs, commands and results."""
