"""The command line, the client and the dashboard."""
