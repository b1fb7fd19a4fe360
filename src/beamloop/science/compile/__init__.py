"""Compiles and caches the numba kernels."""
