"""A headless Chromium, driven over the DevTools pipe, with no network."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

_OPTIONS = (
    "--headless",
    "--no-sandbox",  # Containers run tests as root, and the pages are the tests' own.
    "--hide-scrollbars",
    "--disable-background-networking",
    "--disable-component-update",
    "--host-resolver-rules=MAP * ~NOTFOUND",
    "--remote-debugging-pipe",
)


class Browser:
    def __init__(self, process: subprocess.Popen) -> None:
        self.events: list[dict[str, Any]] = []
        self._process = process
        self._buffer = b""
        self._session: dict[str, str] = {}
        target = self.call("Target.createTarget", url="about:blank")
        self._session = self.call("Target.attachToTarget", **target, flatten=True)
        for domain in ("Page", "Runtime", "Network", "Log"):
            self.call(f"{domain}.enable")

    def call(self, method: str, **parameters: Any) -> Any:
        self._process.stdin.write(
            json.dumps({"id": 1, "method": method, "params": parameters} | self._session).encode() + b"\0"
        )
        self._process.stdin.flush()
        while "id" not in (message := self._read_message()):
            self.events.append(message)
        assert "error" not in message, message
        return message["result"]

    def open_page(self, path: Path, width: int = 1200, height: int = 900) -> None:
        self.call(
            "Emulation.setDeviceMetricsOverride",
            width=width,
            height=height,
            deviceScaleFactor=1,
            mobile=False,
        )
        self.events.clear()
        self.call("Page.navigate", url=path.as_uri())
        while not self.list_events("Page.loadEventFired"):
            self.events.append(self._read_message())

    def navigate_back(self) -> None:
        history = self.call("Page.getNavigationHistory")
        self.events.clear()
        self.call(
            "Page.navigateToHistoryEntry", entryId=history["entries"][history["currentIndex"] - 1]["id"]
        )
        while not self.list_events("Page.frameStoppedLoading"):
            self.events.append(self._read_message())

    def list_events(self, *methods: str) -> list[Any]:
        return [event["params"] for event in self.events if event["method"] in methods]

    def evaluate(self, expression: str) -> Any:
        reply = self.call("Runtime.evaluate", expression=expression, returnByValue=True)
        assert "exceptionDetails" not in reply, reply
        return reply["result"].get("value")

    def _read_message(self) -> dict[str, Any]:
        while b"\0" not in self._buffer:
            data = self._process.stdout.read1()
            assert data, "Chromium exited"
            self._buffer += data
        message, _, self._buffer = self._buffer.partition(b"\0")
        return json.loads(message)


@contextmanager
def open_browser(profile_directory: Path) -> Iterator[Browser]:
    # Chromium reads commands from descriptor 3, and writes replies to descriptor 4.
    command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh", *_OPTIONS]
    command.append(f"--user-data-dir={profile_directory}")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield Browser(process)
        finally:
            process.terminate()
