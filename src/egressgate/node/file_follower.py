"""Follows a small file that an administrator replaces while the node runs."""

import logging
import time
from collections.abc import Callable
from pathlib import Path
from typing import Generic, TypeVar

from egressgate.errors import InputError
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

Content = TypeVar("Content")

logger = logging.getLogger(__name__)


class FileFollower(Generic[Content]):
    """While the file is absent or incomplete, its last content applies."""

    def __init__(self, path: Path, load_content: Callable[[Path], Content]) -> None:
        self._path = path
        self._load_content = load_content
        self._version = self._read_version()
        self._next_check_time = 0.0  # A system call for each request would slow a burst.
        self._content = load_content(path)

    def get_content(self) -> Content:
        if (now := time.monotonic()) < self._next_check_time:
            return self._content
        self._next_check_time = now + POLL_INTERVAL_SECONDS
        if (version := self._read_version()) not in (None, self._version):
            self._version = version
            try:
                self._content = self._load_content(self._path)
            except InputError as error:
                logger.error("the earlier content of %s stays in force: %s", self._path.name, error)
        return self._content

    def _read_version(self) -> tuple[int, int, int] | None:
        try:
            status = self._path.stat()
        except OSError:
            return None
        return status.st_ino, status.st_ctime_ns, status.st_size
