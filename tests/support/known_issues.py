"""Strict expected failures that only the broken promise satisfies, and no error of a test's set-up."""

import pytest


class BrokenPromiseError(Exception):
    pass


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)


def require_promise(is_kept: object, observation: object) -> None:
    if not is_kept:
        raise BrokenPromiseError(observation)
