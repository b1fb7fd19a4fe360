import asyncio
import os

import pytest

from beamloop.net.background import Background, BackgroundFailed


def test_calls_run_in_one_child_of_the_lowest_priority_which_is_replaced_after_a_failure():
    async def main():
        async with Background() as background:
            first = await background.run(os.getpid)
            assert first == await background.run(os.getpid) != os.getpid()
            assert await background.run(os.nice, 0) == 19
            assert await background.run(print, "not an answer") is None
            with pytest.raises(BackgroundFailed):
                await background.run(int, "no number")
            assert await background.run(os.getpid) != first

    asyncio.run(main())
