"""The kernels that turn frames into stored pixels, and back. `science.pixels` is the way in."""
