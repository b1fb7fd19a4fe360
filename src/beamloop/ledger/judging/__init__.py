"""Feeds the counts to `verdicts`, and keeps each epoch's sample, intervals and verdict."""
