"""Removes credentials from text that is printed or logged."""

import re

URL_PREFIX = re.compile(r"\s*[A-Za-z][A-Za-z0-9+.-]*:/+")  # pathlib reduces "://" to ":/".
# A password that was not percent-encoded can hold `/`, `@` or `#`, so the match ends at the word's last `@`.
_USER_INFORMATION = re.compile(r"(?<=://)\S*@")


def redact_credentials(text: str) -> str:
    """Replace the user name and password of every URL in `text`. A user name can be a token."""
    return _USER_INFORMATION.sub("***@", text)


def redact_url(url: str) -> str:
    """Return one whole URL without its user information and its query. Either can hold a secret."""
    prefix = match[0] if (match := URL_PREFIX.match(url)) else ""
    user_information, separator, rest = url[len(prefix) :].rpartition("@")
    if "?" in user_information:
        return f"{prefix}***"
    return f"{prefix}{'***@' if separator else ''}{rest.partition('?')[0]}"
