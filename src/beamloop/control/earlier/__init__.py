"""Serves, repairs and scrubs the data of earlier experiments."""
