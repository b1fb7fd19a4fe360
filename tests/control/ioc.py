"""caproto's example motor records, one record whose done flag bounces, and an image counter."""

import asyncio

from caproto.ioc_examples.fake_motor_record import FakeMotor
from caproto.server import PVGroup, SubGroup, pvproperty, run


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
    run(Ioc(prefix="test:").pvdb, interfaces=["127.0.0.1"])
