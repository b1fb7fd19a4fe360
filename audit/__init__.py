"""A black-box audit of beamloop's promises, written from the manual alone. See README.md in this folder."""
