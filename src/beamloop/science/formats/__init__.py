"""Encodings of pixels, and the text formats of peaks and crystals."""
