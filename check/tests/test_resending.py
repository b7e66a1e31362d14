import asyncio
from random import Random
from unittest.mock import AsyncMock, MagicMock, Mock, patch

from faultcheck.driver.faults import Faults
from faultcheck.recorder.payments import Payments
from faultcheck.recorder.tap import Tap


def test_a_late_payment_avoids_only_the_nodes_that_the_driver_has_down() -> None:
    tap = Tap(Mock(), ["url"] * 3, Mock(), Mock())
    # Node 1 runs, but fails to give its status.
    tap.statuses[0] = {"height": 1}
    payments = Payments(tap, [], Random(0))
    faults = Faults(Mock(nodes=[0, 1, 2], kill=AsyncMock()), tap, Mock(), Random(0))

    async def asked(is_late: bool) -> set[int]:
        with patch.object(tap, "ask") as ask, patch("faultcheck.recorder.payments.encode"):
            for _ in range(50):
                await payments.send_once(MagicMock(), is_late)
        return {call.args[0] for call in ask.call_args_list}

    async def story() -> None:
        async with faults.down("kill", [2]):
            assert await asked(is_late=False) == {0, 1, 2}
            assert await asked(is_late=True) == {0, 1}
        assert await asked(is_late=True) == {0, 1, 2}

    asyncio.run(story())
