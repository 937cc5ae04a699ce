"""Resolves outcome locations, which are local paths or URLs, and keeps their credentials out of messages."""

import os
import re
from os import PathLike

from pyarrow.fs import FileSystem, LocalFileSystem

from egressgate.errors import InputError
from egressgate.transport.redaction import URL_PREFIX, redact_url

Location = str | PathLike[str]

_LOCAL_FILESYSTEM = LocalFileSystem()
# A parser takes the start of such a password for a port, and the rest for a path, which messages quote.
_UNESCAPED_PASSWORD = re.compile(r"[^/?#:]*:[^/?#@]*[/?#].*@", re.DOTALL)


def is_url(location: Location) -> bool:
    return URL_PREFIX.match(os.fspath(location)) is not None


def resolve_location(location: Location) -> tuple[FileSystem, str]:
    """Split a local path, or a URL such as s3://bucket/prefix, into a file system and a path inside it."""
    text = os.fspath(location)
    if (prefix := URL_PREFIX.match(text)) is None:
        return _LOCAL_FILESYSTEM, os.path.realpath(text)
    try:
        if prefix[0].count("/") < 3 and _UNESCAPED_PASSWORD.match(text, prefix.end()):
            raise ValueError("percent-encode each /, ? and # in the password, and each @ after the host")
        filesystem, path = FileSystem.from_uri(text)
    except (OSError, ValueError, RuntimeError) as error:
        name = redact_url(text)
        cause = "pyarrow cannot open it" if _contains_credentials(str(error), text) else error
        raise InputError(f"invalid outcome location {name}: {cause}") from None
    return filesystem, path.rstrip("/") or path


def _contains_credentials(message: str, url: str) -> bool:
    """Return whether `message` has a word of `url` that `redact_url` removes."""
    public_words, words, message_words = (
        set(re.findall(r"\w+", text)) for text in (redact_url(url), url, message)
    )
    return not message_words.isdisjoint(words - public_words)
