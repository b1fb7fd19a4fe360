"""The cluster file, one module for each section."""
