"""Detector lanes, and the nodes that reduce their frames and save them twice."""
