"""How the compiled loops see a connection.

A channel is a few words: the address of its `move` loop, its socket, and whatever else that loop needs.
`move(channel, address, size, way)` blocks until it has moved some bytes, and returns how many. It returns 0 or less if
the connection has ended.
"""

MOVE, SOCKET = range(2)  # The first words of a channel.
READ, WRITE, WRITE_LAST = range(
    3
)  # The ways to move bytes. Only the last write of a call has to leave at once.
POLL_MS = 200  # OpenSSL may, rarely, wait for the other direction than the one that it was asked to move.
