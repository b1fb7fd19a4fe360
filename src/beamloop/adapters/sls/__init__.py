"""A JUNGFRAU's frames, from the ZeroMQ streams of slsReceiver, for the gateway in `adapters.dectris`.

`stream` reads the sockets, `header` parses them, `joiner` makes frames of their parts, and `acquisitions` sorts those
into series. The gateway counts and saves them as it does any others.
"""
