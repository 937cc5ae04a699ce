"""The option `--window`."""

import datetime

from egressgate.errors import InputError


def parse_window(text: str) -> datetime.date:
    try:
        return datetime.datetime.strptime(text, "%Y-%m-%d").date()
    except ValueError:
        raise InputError(f"--window must be a date in the form YYYY-MM-DD, not {text!r}") from None
