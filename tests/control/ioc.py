"""caproto's example motor records, one record whose done flag bounces, and an image counter.

Its argument is the loopback address on which it listens. From SIGUSR1 to SIGUSR2, no packet reaches it.
"""

import asyncio
import ctypes
import signal
import socket
import struct
import sys
from contextlib import suppress

from caproto.ioc_examples.fake_motor_record import FakeMotor
from caproto.server import PVGroup, SubGroup, pvproperty, run

ATTACH_FILTER, DETACH_FILTER = 26, 27  # Linux's socket options.
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))


def switch_network(number, _):
    option = ATTACH_FILTER if number == signal.SIGUSR1 else DETACH_FILTER
    for descriptor in range(3, 64):
        with suppress(OSError), socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as each:
            if each.getsockopt(socket.SOL_SOCKET, socket.SO_DOMAIN) == socket.AF_INET:
                each.setsockopt(socket.SOL_SOCKET, option, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
    print("switched", flush=True)


class Ioc(PVGroup):
    plain = SubGroup(FakeMotor, velocity=4.0, user_limits=(0, 100), tick_rate_hz=50.0, prefix="plain")
    bouncy = pvproperty(value=0.0, record="motor")
    images = pvproperty(value=0)

    @bouncy.startup
    async def bouncy(self, instance, _):
        fields = instance.field_inst
        await fields.done_moving_to_value.write(1)
        while True:
            await asyncio.sleep(0.05)
            if (target := instance.value) != fields.user_readback_value.value:
                for position in (0.9 * target, target):
                    await fields.done_moving_to_value.write(0)
                    await fields.user_readback_value.write(position)
                    await asyncio.sleep(0.05)
                    await fields.done_moving_to_value.write(1)
                    await asyncio.sleep(0.5)

    @images.scan(period=0.02)
    async def images(self, instance, _):
        await instance.write(instance.value + 2)


if __name__ == "__main__":
    signal.signal(signal.SIGUSR1, switch_network)
    signal.signal(signal.SIGUSR2, switch_network)
    run(Ioc(prefix="test:").pvdb, interfaces=sys.argv[1:])
