"""The completion marker, which tells `releaser serve` that a day's directory will not change again."""

import msgspec

from egressgate.errors import InputError, UpgradeNeededError

MARKER_FILE_NAME = "_SUCCESS"  # The name that Hadoop and Spark write, too.
MARKER_FORMAT = 1
MAX_MARKER_SIZE_BYTES = 2**20


class Marker(msgspec.Struct, frozen=True):
    """An empty file has the defaults. Unknown fields are ignored, because other tools write their own."""

    egressgate_format: int = MARKER_FORMAT
    base_version: int | None = None


def parse_marker(data: bytes) -> Marker:
    try:
        marker = msgspec.json.decode(data.decode("utf-8-sig").strip() or "{}", type=Marker)
    except (ValueError, RecursionError):
        raise InputError(f'{MARKER_FILE_NAME} must be empty, or JSON such as {{"base_version": 3}}') from None
    if marker.egressgate_format > MARKER_FORMAT:
        raise UpgradeNeededError(f"upgrade needed: {MARKER_FILE_NAME} has format {marker.egressgate_format}")
    return marker
