"""Tests that share a network or a fault run go to one of pytest's workers."""

import pytest

# That file alone takes longer than all others, so this many workers share it.
LIAR_GROUPS = 5


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for place, item in enumerate(items):
        group = item.path.stem
        if group == "test_one_liar":
            group += str(place % LIAR_GROUPS)
        elif "real_run" in item.fixturenames:
            group = "check"
        elif "short_run" in item.fixturenames:
            group = "check-short"
        item.add_marker(pytest.mark.xdist_group(group))
