"""A source for `adapters.gateway`: DECTRIS Stream V2.

`stream` reads the sockets, `messages` parses what they bring, and `simplon` asks the detector for its time.
"""
