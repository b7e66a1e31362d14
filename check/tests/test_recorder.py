import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock

from faultcheck.recorder.payments import Payments


def test_a_story_that_breaks_off_fails_the_run_with_its_cause() -> None:
    payments = Payments(Mock(), [], Random(0))

    async def story() -> None:
        payments.begin(AsyncMock(side_effect=ValueError("the cause"))())
        await asyncio.wait(payments.open)

    asyncio.run(story())
    [failure] = payments.failures
    assert "ValueError: the cause" in str(failure)
