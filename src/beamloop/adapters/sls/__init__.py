"""A JUNGFRAU's frames, from the ZeroMQ streams of slsReceiver, for the gateway in `adapters.gateway`.

`stream` reads the sockets, and `header` parses their messages. `joiner` decides which parts belong to one shot, with
the help of `ports`. `buffer` holds the pixels until a frame's parts have come. `acquisitions` sorts the frames into
series, which the gateway counts and saves as it does any others.
"""
