import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock, patch

from faultcheck.recorder.long_orders import LongOrders


def test_an_order_that_waited_in_vain_for_version_4_is_paid_with_a_new_life() -> None:
    tap = Mock(version=2, height=10, genesis=Mock(window_blocks=300))
    payments = Mock(is_over=False, senders=[bytes(32)], pay=AsyncMock())

    async def end_the_run(_: object) -> None:
        tap.height, payments.is_over = 1000, True

    payments.send_once = end_the_run
    with patch.object(LongOrders, "_record", AsyncMock(return_value=bytes(32))):
        asyncio.run(LongOrders(tap, payments, bytes(32), Random(0)).send())
    assert payments.pay.call_args.args[0].last_valid > tap.height
