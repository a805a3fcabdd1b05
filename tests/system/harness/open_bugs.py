"""Tests of bugs that are not fixed yet. The fix of a bug removes its mark."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


def mark_open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def guard_setup() -> Iterator[None]:
    """Turn a failed assertion into a RuntimeError, which mark_open_bug() does not accept. It is also a decorator."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError(f"the setup failed: {error}") from error
