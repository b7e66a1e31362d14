import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock, patch

from faultcheck.recorder.payments import Payments
from faultcheck.recorder.session import _reaches
from faultcheck.recorder.tap import Tap


def test_a_version_is_reached_by_its_first_block_and_not_by_the_schedule() -> None:
    tap = Tap(Mock(version=4), ["url"], Mock(), Mock())

    async def hear(route: str, **answer: object) -> None:
        with patch.object(tap, "_request", AsyncMock(return_value=(200, answer))):
            await tap.ask(0, route)

    async def story() -> None:
        await hear("status", height=149, suite="ed25519")
        await hear("schedule", height=149, version=5)
        waiting = asyncio.create_task(_reaches(tap, Mock(is_over=False), 5))
        await asyncio.sleep(0)
        assert not waiting.done()
        await hear("status", height=150, suite="ed25519")
        assert await waiting

    asyncio.run(story())


def test_a_story_that_breaks_off_fails_the_run_with_its_cause() -> None:
    payments = Payments(Mock(), [], Random(0))

    async def story() -> None:
        payments.begin(AsyncMock(side_effect=ValueError("the cause"))())
        await asyncio.wait(payments.open)

    asyncio.run(story())
    [failure] = payments.failures
    assert "ValueError: the cause" in str(failure)
