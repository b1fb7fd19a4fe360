"""Where viewers look for the API unless told otherwise."""

DEFAULT_PORT = 8750
DEFAULT_URL = f"http://127.0.0.1:{DEFAULT_PORT}"
