"""Export, audit and replay of finished runs."""
