"""The HTTP API, its Python client and the dashboard."""
