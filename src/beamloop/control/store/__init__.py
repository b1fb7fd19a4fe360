"""The control store: a small linearizable map from text keys to bytes, served by the `store` nodes."""

from beamloop.control.store.client import Store, open_store
from beamloop.control.store.protocol import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS, Update, Writes

__all__ = ["MAX_COMMIT_BYTES", "MAX_COMMIT_KEYS", "Store", "Update", "Writes", "open_store"]
