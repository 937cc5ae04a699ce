"""Owners and the vendor's operator, who run their commands while the load and the faults continue."""

import asyncio
import datetime
import json
import random
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from egressgate.admin.roster_changes import RosterEditor
from egressgate.errors import UnavailableError
from egressgate.owner.supersession import KeyKind
from tests.history.events import VENDOR, ClientFailure, Stop, Withdrawal
from tests.history.recorder import Recorder

COMMAND_TIMEOUT_SECONDS = 15
STOP_SECONDS = 6
RECOVERY_INTERVAL_SECONDS = 10
PROPOSAL_INTERVAL_SECONDS = 30
SMALL_RUN_COUNT = 10
# Such a version cannot be recomputed. The checker requires the owner's command for each erasure.
ERASED_INPUT_TEXT = "It read payloads that were since erased"


def get_config_file(directory: Path, site: str) -> Path:
    return directory / ("vendor/operator.toml" if site == VENDOR else f"sites/{site}/owner.toml")


def select_rotated_key(site: str) -> tuple[KeyKind, int | None]:
    """Return the kind and the member of the one key of the replicas that the run rotates."""
    member_id = random.Random(site).randrange(-3, 3)
    return ("log", None) if member_id < 0 else ("replica", member_id)


def prepare_key_rotations(directory: Path, sites: Sequence[str]) -> None:
    """Write the new keys now, so that they are copied to the replicas' machines with the rest."""

    def prepare_rotation(site: str) -> None:
        editor = RosterEditor(get_config_file(directory, site))
        editor.rotate_key(*select_rotated_key(site), is_prepare_only=True)

    # Each call first waits for its log, which is not running yet.
    with ThreadPoolExecutor(len(sites) + 1) as pool:
        list(pool.map(prepare_rotation, (VENDOR, *sites)))


class Administrator:
    def __init__(self, directory: Path, site: str, recorder: Recorder, timeout_seconds: float) -> None:
        """`site` is `VENDOR` for the operator. `timeout_seconds` bounds the repetitions of one command."""
        self._config_file = get_config_file(directory, site)
        self._site = site
        self._recorder = recorder
        self._timeout_seconds = timeout_seconds
        self._random = random.Random(f"administrator {site}")
        self._lock = asyncio.Lock()
        self._rotation: asyncio.Task[bool] | None = None

    async def run_command(self, *arguments: object) -> bool:
        return await self._fetch_result(*arguments) is not None

    async def recover_gate(self) -> None:
        if (recovery := await self._fetch_result("gate", "recover")) and recovery["successor"]:
            await self.run_command("policy", "resume")

    async def _fetch_result(self, *arguments: object, expected_error: str | None = None) -> Any:
        """Repeat the command after each timeout, as the runbooks say. Record a failure, and return None."""
        options = ("--config", self._config_file, "--json", "--timeout", COMMAND_TIMEOUT_SECONDS)
        command = [str(each) for each in (sys.executable, "-m", "egressgate", *arguments, *options)]
        async with self._lock:
            deadline = time.monotonic() + self._timeout_seconds
            while True:
                process = await asyncio.create_subprocess_exec(
                    *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
                )
                output, errors = await process.communicate()
                if process.returncode != UnavailableError.exit_code or time.monotonic() > deadline:
                    break
                pending_file = self._config_file.parent / "log" / "pending-change.json"
                if "rotate-key" in arguments and pending_file.exists() and "--resume" not in command:
                    command.append("--resume")
        if process.returncode and not (expected_error and expected_error.encode() in output + errors):
            detail = f"{arguments} exited with {process.returncode} at {time.time():.3f}: {output + errors!r}"
            self._recorder.write_event(ClientFailure(self._site, detail))
        return None if process.returncode else json.loads(output)

    async def withdraw_windows(self, first_window: datetime.date, last_window: datetime.date) -> None:
        if await self.run_command("policy", "withdraw", "--from", first_window, "--to", last_window):
            self._recorder.write_event(Withdrawal(self._site, first_window, last_window, time.time()))

    async def erase_window(self, window: datetime.date) -> None:
        if await self.run_command("policy", "erase", "--from", window, "--to", window, "--yes"):
            self._recorder.write_event(Withdrawal(self._site, window, window, time.time(), is_erasure=True))

    async def propose_moves(self, sites: Sequence[str]) -> None:
        """Repeat the proposal, which skips sites without a delivery and is lost with the model log."""
        options = [word for site in sites for word in ("--site", site)]
        while sites:
            await asyncio.sleep(PROPOSAL_INTERVAL_SECONDS)
            await self.run_command("vendor", "propose", *options, "--shard", "shard-1", "--witness-group", 1)

    async def accept_move(self, duration_seconds: float) -> None:
        """Start at a random time, and accept the first proposal that `policy show` lists."""
        deadline = time.monotonic() + 0.9 * duration_seconds
        await asyncio.sleep(self._random.uniform(0.1, 0.7) * duration_seconds)
        await self._rotate_prepared_key()  # One roster change runs at a time.
        while time.monotonic() < deadline:
            for proposal in (await self._fetch_result("policy", "show") or {}).get("proposals") or []:
                await self.run_command(*proposal["command"].split()[1:])
                return
            await asyncio.sleep(RECOVERY_INTERVAL_SECONDS)

    async def reduce_run_count(self) -> None:
        """Raise the charge of each release, so that the load exhausts the budget."""
        await self.run_command("policy", "set-budget", "--runs-per-period", SMALL_RUN_COUNT, "--yes")

    async def change_site(self, duration_seconds: float, has_stops: bool) -> None:
        """Make each change once, at random times in the first 80% of `duration_seconds`."""
        changes = [self._rotate_prepared_key, lambda: self.run_command("roster", "rotate-key", "owner")]
        if has_stops:
            changes.insert(self._random.randrange(3), self._stop_and_resume)
        started_at = time.monotonic()
        delays_seconds = sorted(self._random.uniform(0, 0.8 * duration_seconds) for _ in changes)
        for delay_seconds, change in zip(delays_seconds, changes, strict=True):
            await asyncio.sleep(started_at + delay_seconds - time.monotonic())
            await change()

    async def maintain_model_log(self) -> None:
        """Rotate a key, then repeat `model recover`, which leaves a healthy model log unchanged."""
        await asyncio.sleep(RECOVERY_INTERVAL_SECONDS)
        await self._rotate_prepared_key()
        while True:
            await asyncio.sleep(RECOVERY_INTERVAL_SECONDS)
            await self.run_command("model", "recover")

    async def verify_versions(self, version_count: int) -> None:
        for version in range(1, version_count + 1):
            await self._fetch_result("model", "verify", version, expected_error=ERASED_INPUT_TEXT)

    async def _rotate_prepared_key(self) -> bool:
        """Finish the rotation once, however many callers wait for it."""
        kind, member_id = select_rotated_key(self._site)
        member = () if member_id is None else ("--member", member_id)
        if self._rotation is None:
            self._rotation = asyncio.create_task(self.run_command("roster", "rotate-key", kind, *member))
        return await self._rotation

    async def _stop_and_resume(self) -> bool:
        if await self.run_command("policy", "pause"):
            started_at = time.time()
            await asyncio.sleep(STOP_SECONDS)
            self._recorder.write_event(Stop(self._site, started_at, time.time()))
        return await self.run_command("policy", "resume")
