"""Keeps rows and un-noised totals out of core dumps."""

import resource


def disable_core_dumps() -> None:
    # Linux ignores a limit of 0 if core_pattern is a pipe, and sends the process's memory to the collector.
    # A limit of 1 byte aborts a piped dump, and is too small for a core file (fs/coredump.c).
    _, hard_limit_bytes = resource.getrlimit(resource.RLIMIT_CORE)
    limit_bytes = 0 if hard_limit_bytes == 0 else 1  # Only a privileged process may raise its hard limit.
    resource.setrlimit(resource.RLIMIT_CORE, (limit_bytes, limit_bytes))
