"""The statistics and decisions of a trial, which alternates two settings."""
