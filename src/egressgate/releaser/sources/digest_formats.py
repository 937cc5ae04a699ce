"""Parses the files in which tools state the digests of other files. No I/O."""

import base64
import codecs
import posixpath
import re
from typing import NamedTuple

from egressgate.releaser.sources.file_names import is_known_suffix, split_file_name

NO_NAME = "-"
# As `sha256sum` writes a line, with or without --tag. Beside its file, a digest needs no name.
_DIGEST_LINE = re.compile(r"(?P<digest>[0-9a-fA-F]+)(?:\s+\*?(?P<name>.+))?")
_TAGGED_DIGEST_LINE = re.compile(r"[\w-]+ ?\((?P<name>.+)\) ?= (?P<digest>[0-9a-fA-F]+)")
_FIELD_SEPARATOR = re.compile(r'[,;|\t"]|\s\s|:\s')


class StatedDigest(NamedTuple):
    name: str
    digest: str  # Hexadecimal.


def parse_digests(data: bytes, digest_size_bytes: int) -> list[StatedDigest]:
    """Return the digests in the format of `sha256sum`, or without any, those that are unambiguous."""
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))  # As after `>` in PowerShell.
    text = data.decode("utf-16" if is_utf16 else "utf-8-sig", "replace")
    if len(data) == digest_size_bytes and "\ufffd" in text:  # As from `openssl dgst -binary`.
        return [StatedDigest(NO_NAME, data.hex())]
    lines = [line for line in map(str.strip, text.splitlines()) if not line.startswith("#")]
    matches = (_DIGEST_LINE.fullmatch(line) or _TAGGED_DIGEST_LINE.fullmatch(line) for line in lines)
    return [
        StatedDigest(_normalize_name(match["name"] or NO_NAME), match["digest"])
        for match in matches
        if match is not None and len(match["digest"]) == 2 * digest_size_bytes
    ] or _search_digests(lines, digest_size_bytes)


def _search_digests(lines: list[str], size_bytes: int) -> list[StatedDigest]:
    """Return each digest that shares a line with one file name, or else the only digest of all `lines`."""
    padding_count = -size_bytes % 3
    base64_digit_count = (size_bytes + padding_count) // 3 * 4 - padding_count
    # A suffix such as -2 marks the digest of a multipart upload, which is not that of the content.
    pattern = re.compile(
        rf"(?<![\w+/.-])(?:((?:[0-9a-fA-F]{{2}} ?){{{size_bytes - 1}}}[0-9a-fA-F]{{2}})"
        rf"|([A-Za-z0-9+/]{{{base64_digit_count}}}={{{padding_count}}}))(?![\w+/.=-])"
    )
    all_digests, named_digests = [], []
    for line in lines:
        digests = [
            (bytes.fromhex(digits) or base64.b64decode(text)).hex() for digits, text in pattern.findall(line)
        ]
        fields = map(str.strip, _FIELD_SEPARATOR.split(pattern.sub("\t", line)))
        names = [field for field in fields if is_known_suffix(split_file_name(field)[1])]
        all_digests += digests
        if len(digests) == len(names) == 1:
            named_digests.append(StatedDigest(_normalize_name(names[0]), digests[0]))
    if not named_digests and len(all_digests) == 1:
        return [StatedDigest(NO_NAME, all_digests[0])]
    return named_digests


def _normalize_name(name: str) -> str:
    return posixpath.normpath(name.replace("\\", "/"))
