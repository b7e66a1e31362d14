"""Tests that share a network or a fault run go to one of pytest's workers."""

import pytest


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for item in items:
        is_of_the_run = item.path.is_relative_to(config.rootpath / "check")
        is_of_the_run &= item.path.stem != "test_version_5_run"
        # This file alone takes longer than all others.
        group = item.originalname if item.path.stem == "test_one_liar" else item.path.stem
        item.add_marker(pytest.mark.xdist_group("check" if is_of_the_run else group))
