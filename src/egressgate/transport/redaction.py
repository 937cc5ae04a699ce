"""Removes credentials from text that is printed or logged."""

import re

# A password that was not percent-encoded can hold `/`, `@` or `#`, so the match ends at the word's last `@`.
_USER_INFORMATION = re.compile(r"(?<=://)\S*@")


def redact_credentials(text: str) -> str:
    """Replace the user name and password of every URL in `text`. A user name can be a token."""
    return _USER_INFORMATION.sub("***@", text)


def redact_url(url: str) -> str:
    """Like `redact_credentials`, for one whole URL, whose password may then hold white space."""
    return redact_credentials("%20".join(url.split()))
