"""The process of `egressgate audit --watch`: its signals, its metrics server and its outputs."""

import asyncio
import datetime
import signal
from contextlib import AbstractAsyncContextManager, AsyncExitStack, suppress
from pathlib import Path

from egressgate.audit import Auditor, AuditorConfig, AuditReport, open_auditor
from egressgate.audit.events import EventStream
from egressgate.audit.reports.formatting import format_time
from egressgate.audit.watch import CACHED_ENTRY_COUNT, Watcher
from egressgate.cli.audit_options import ReportOutput
from egressgate.cli.audit_text import format_verdict
from egressgate.cli.audit_timeout import compute_request_timeout
from egressgate.cli.common import escape_lines
from egressgate.errors import InputError
from egressgate.node.logs import get_log_stream
from egressgate.transport.config import parse_address
from egressgate.transport.tls import ReloadableContext


class Watch:
    def __init__(
        self,
        config: AuditorConfig,
        output: ReportOutput,
        events_file: Path | None,
        metrics_address: str | None,
    ) -> None:
        self._config = config
        self._output = output
        self._events = EventStream(events_file, config.state_directory) if events_file else None
        self._metrics_address = metrics_address
        self._tls_contexts: list[ReloadableContext] = []
        self._expiry_time_seconds = self._read_expiry_time_seconds()
        self._has_reload_failed = False
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, self._reload_certificates)

    def open_auditor(self) -> AbstractAsyncContextManager[Auditor]:
        return open_auditor(self._config, self._tls_contexts, CACHED_ENTRY_COUNT)

    async def run_until_signal(
        self, auditor: Auditor, interval_seconds: float, timeout_seconds: float | None
    ) -> None:
        """Return on SIGINT or SIGTERM. `timeout_seconds` only shortens the timeout of each request."""
        has_backlog = asyncio.Event()

        def write_events(summary: AuditReport) -> None:
            if self._events is not None and not self._events.write_new_events(auditor.records, summary):
                has_backlog.set()

        async def write_backlog() -> None:
            while await has_backlog.wait() and self._events is not None:
                has_backlog.clear()
                await self._events.drain_batch()
                write_events(auditor.build_summary())

        def handle_change(summary: AuditReport) -> None:
            write_events(summary)
            now = format_time(datetime.datetime.now(datetime.UTC))
            _log_text(f"{now} [{summary.state}] {format_verdict(summary)}")
            if self._output.has_files:
                self._output.write_audit_files(auditor, auditor.build_report())

        watcher = Watcher(auditor, handle_change)
        async with AsyncExitStack() as stack:
            if self._metrics_address is not None:
                await self._serve_metrics(stack, watcher, self._metrics_address)
            task = asyncio.create_task(
                watcher.run(interval_seconds, compute_request_timeout(timeout_seconds))
            )
            for signal_number in (signal.SIGINT, signal.SIGTERM):
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
            tasks = (task, asyncio.create_task(write_backlog()))
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for each in tasks:
                each.cancel()
                with suppress(asyncio.CancelledError):
                    await each

    async def _serve_metrics(self, stack: AsyncExitStack, watcher: Watcher, address: str) -> None:
        # Imported on use: the server would lengthen the start of every audit.
        from egressgate.node.monitoring import create_monitoring_router
        from egressgate.transport.http_server import serve_http

        def collect_metrics() -> dict[str, float]:
            return watcher.collect_metrics() | {
                "certificate_expiry_timestamp_seconds": self._expiry_time_seconds,
                "certificate_reload_failed": self._has_reload_failed,
            }

        try:
            host, _ = parse_address(address)
        except ValueError as error:
            raise InputError(f"--metrics-listen: {error}") from error
        router = create_monitoring_router(watcher.is_ready, collect_metrics)
        server = await stack.enter_async_context(serve_http(address, router, None))
        _log_text(f"serving /metrics on {host} port {server.port}")

    def _reload_certificates(self) -> None:
        try:
            for tls_context in self._tls_contexts:
                tls_context.reload_files()
            self._expiry_time_seconds = self._read_expiry_time_seconds()
        except InputError as error:
            self._has_reload_failed = True
            _log_text(f"certificate reload failed: {error}")
        else:
            self._has_reload_failed = False
            _log_text("reloaded certificates")

    def _read_expiry_time_seconds(self) -> float:
        # Imported on use, like the server.
        from egressgate.transport.certificates import read_expiry_time

        return read_expiry_time(self._config.tls).timestamp()


def _log_text(text: str) -> None:
    """Write to stderr without blocking, so that the watch continues while nothing reads it."""
    get_log_stream().write(escape_lines(text) + "\n")
