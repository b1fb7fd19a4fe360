"""A gateway from DECTRIS Stream V2: lanes towards the edge nodes, and the frame counter towards the agent.

`messages` parses the stream, `receiver` carries one socket's images to a lane, `series` is what all receivers share,
and `gateway` joins them up.
"""
