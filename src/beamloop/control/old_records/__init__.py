"""Reads what earlier releases stored in the control store and the control log. Pure.

Each record is migrated as it is read, and stays stored as it was. Nothing here talks to a running node.
"""
