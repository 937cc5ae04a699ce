"""The owner's Python API."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from egressgate.api.gate import GET_POLICY
from egressgate.api.log import Acknowledgement, Empty
from egressgate.api.policy_version import PolicyVersionClient
from egressgate.api.stop import StopReply
from egressgate.authorization.replica_serials import refuse_replaced_replicas
from egressgate.errors import (
    ConflictError,
    EgressGateError,
    InputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import RosterChain, Trust
from egressgate.ledger.commands import Close, Withdraw
from egressgate.ledger.remaining_runs import find_exhausted_cap
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.archive import Archive
from egressgate.owner.budget_steps import LimitChange
from egressgate.owner.config import OwnerConfig
from egressgate.owner.erasure import build_retention, submit_retention
from egressgate.owner.files import hold_lock
from egressgate.owner.limits import CheckSteps, estimate_gate_time, submit_activation, submit_limits
from egressgate.owner.overridden_witnesses import send_site_overrides
from egressgate.owner.policy import Policy, summarize_policy
from egressgate.owner.recovery.assessment import DEFAULT_SETTINGS, RecoverySettings
from egressgate.owner.recovery.command import (
    is_awaiting_recovery,
    preview_recovery,
    recover_log,
    wait_for_copies,
)
from egressgate.owner.recovery.evidence import AuditedLog, Evidence
from egressgate.owner.recovery.lost_moves import fetch_lost_chains
from egressgate.owner.recovery.lost_rotation import restore_owner_rotation
from egressgate.owner.recovery.lost_witnesses import fetch_witness_checkpoints
from egressgate.owner.recovery.model_log import fetch_model_log_claims
from egressgate.owner.recovery.result import Recovery
from egressgate.owner.repeated_commands import confirm_logged_action
from egressgate.owner.session import (
    LogSession,
    fetch_policy,
    fetch_proposal,
    find_lost_sequence,
    submit_action,
)
from egressgate.owner.signer import SignatureNeededError, Signer
from egressgate.owner.stop import (
    PauseResult,
    fetch_command_base,
    fetch_stop,
    submit_pause,
    submit_resume,
    submit_stop,
)
from egressgate.owner.withdrawal import check_selection, submit_withdrawal
from egressgate.privacy.plan import Plan
from egressgate.transport.concurrency import abort_on_failure
from egressgate.transport.config import TlsConfig, load_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, DEFAULT_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


class LogClient:
    """Runs an owner's operations on one signed log, one at a time, each within `timeout_seconds`."""

    def __init__(
        self, tls: TlsConfig, urls: tuple[str, ...], signer: Signer, archive: Archive, timeout_seconds: float
    ) -> None:
        self.archive = archive
        self._tls = tls
        self._urls = urls
        self.signer = signer
        self._timeout_seconds = timeout_seconds
        self._deadline = math.inf  # In monotonic time.

    def share_timeout(self) -> Self:
        """Make all later operations together, instead of each, end within `timeout_seconds` from now."""
        self._deadline = time.monotonic() + self._timeout_seconds
        return self

    def run_operation(
        self,
        operation: Callable[[LogSession], Awaitable[Result]],
        *,
        is_exclusive: bool = True,
        aborts_on_halt: bool = False,
        needs_chain: bool = True,
    ) -> Result:
        end_time = min(self._deadline, time.monotonic() + self._timeout_seconds)  # It covers the lock too.

        def find_chain() -> RosterChain | None:
            with contextlib.suppress(*() if needs_chain else (EgressGateError, OSError)):
                return self.archive.find_chain()
            return None

        async def run_session() -> Result:
            find_chain()  # In a request, an unreadable archive would count as a failed server.
            async with create_internal_client(self._tls, ["gate", "model-log"]) as connections:
                # The archive has every replacement, because the owner signed each of them.
                http = refuse_replaced_replicas(connections, find_chain)
                deadline = asyncio.get_running_loop().time() + end_time - time.monotonic()
                group = GroupClient(PolicyVersionClient(http), self._urls)
                result = operation(LogSession(group, self.signer, self.archive, deadline))
                return await (
                    _abort_on_halt(result, GroupClient(http, self._urls)) if aborts_on_halt else result
                )

        lock = hold_lock(self.archive.directory / "lock", max(0.0, end_time - time.monotonic()))
        with lock if is_exclusive else contextlib.nullcontext():
            return run_event_loop(run_session())


class Owner(LogClient):
    """A site's owner. Each change returns its verified proof, and is safe to repeat after a timeout."""

    def __init__(self, config_file: Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        self._config_file = config_file
        self.config = config = load_config(config_file, OwnerConfig)
        signer = Signer(config.key_directory, config.archive_directory)
        archive = Archive(config.archive_directory, load_config(config.trust_file, Trust).site)
        super().__init__(config.tls, config.gate_urls, signer, archive, timeout_seconds)

    def get_policy(self) -> Policy:
        async def fetch_summary(session: LogSession) -> Policy:
            time_seconds = await estimate_gate_time(session, self.config.clock_file)
            reply = await fetch_policy(session)
            time_seconds = max(time_seconds, reply.ledger.time)
            is_releasing = not (reply.ledger.is_paused or reply.ledger.is_closed)
            return msgspec.structs.replace(
                summarize_policy(reply),
                stop=await fetch_stop(session, reply.ledger),
                is_stop_lost=is_releasing and self.archive.has_stop(),
                is_command_lost=await find_lost_sequence(session, reply.ledger) is not None,
                is_awaiting_recovery=await is_awaiting_recovery(session),
                exhausted_cap=find_exhausted_cap(reply.ledger, time_seconds),
                time_seconds=time_seconds,
            )

        return self.run_operation(fetch_summary)

    def get_proposal(self) -> Plan:
        """Return the plan that the vendor proposes. It has no effect until `approve_plan`."""
        plan = self.run_operation(fetch_proposal)
        if plan is None:
            raise NotFoundError("the vendor has not proposed a plan")
        return plan

    def change_limits(
        self, change: LimitChange, check_steps: CheckSteps = lambda _: None
    ) -> tuple[Acknowledgement, Policy]:
        """Log `change`, unless `check_steps` raises for the current policy. Return the new policy too."""
        return self.run_operation(
            lambda session: submit_limits(session, change, check_steps), aborts_on_halt=True
        )

    def activate_format(self) -> Acknowledgement | None:
        """Activate the newest log format. Returns None if it was active."""
        return self.run_operation(lambda session: submit_activation(session), aborts_on_halt=True)

    def approve_plan(self, plan: Plan) -> Acknowledgement:
        return self.change_limits(LimitChange(plan=plan))[0]

    def pause_releases(self, report_stop: Callable[[StopReply], None] = lambda _: None) -> PauseResult:
        """Stop releases with a replica majority alone, call `report_stop`, and then log a signed pause."""
        report_stop(stop := self._stop_releases())
        prefix = "releases are stopped, but the pause is not logged"
        try:
            return self.run_operation(lambda session: submit_pause(session, stop), aborts_on_halt=True)
        except OSError as error:
            raise InputError(f"{prefix}: {error}") from error
        except EgressGateError as error:
            # A restored gate stores the stop too, and halts once it reaches its witnesses.
            is_restored = isinstance(error, VerificationError) and error.check == "rollback"
            if is_restored or isinstance(error, UnavailableError):
                return PauseResult(stop=stop, is_signed=False, delay_reason=str(error))
            error.args = (f"{prefix}: {error}",)
            raise

    def resume_releases(self) -> Acknowledgement:
        """End the pause, unless releases are stopped again after this call has begun."""
        stop_id = self.archive.read_stop_id()  # The wait for the lock or the gate may be long.
        return self.run_operation(lambda session: submit_resume(session, stop_id), aborts_on_halt=True)

    def withdraw_releases(self, selection: Withdraw) -> Acknowledgement:
        """Return once the shard holds the withdrawal. `complete_withdrawal` also tells the model log."""
        check_selection(selection)
        operation = _retry_after_conflict(lambda session: submit_withdrawal(session, selection))
        return self.run_operation(operation, aborts_on_halt=True)

    def set_retention(self, days: int) -> Acknowledgement:
        """Return once the shard holds the command to delete each payload `days` days after its window."""
        retention = build_retention(days)
        return self.run_operation(lambda session: submit_retention(session, retention), aborts_on_halt=True)

    def close_site(self) -> Acknowledgement | None:
        """Refuse new releases permanently. Returns None if the site was already closed."""

        async def submit_close(session: LogSession) -> Acknowledgement | None:
            ledger = await fetch_command_base(session)
            if not ledger.is_closed:
                return await submit_action(session, ledger, Close())
            await confirm_logged_action(session, ledger, Close())
            return None

        stop = None
        with contextlib.suppress(RefusedError):  # The site is closed already.
            stop = self._stop_releases()
        try:
            return self.run_operation(_retry_after_conflict(submit_close), aborts_on_halt=True)
        except InputError as error:
            if stop is not None:
                error.args = (f"releases are stopped, but the closure is not confirmed: {error}",)
            raise

    def recover_gate(
        self,
        settings: RecoverySettings = DEFAULT_SETTINGS,
        read_audited_log: Callable[[], Awaitable[AuditedLog]] | None = None,
        *,
        is_dry_run: bool = False,
    ) -> Recovery:
        """`read_audited_log` returns the auditor's copy, which can show lost entries and a lost move."""

        async def read_evidence(session: LogSession) -> Evidence:
            audited = await read_audited_log() if read_audited_log else AuditedLog()
            checkpoints: tuple[bytes, ...] = ()
            if settings.skips_lost_witnesses:
                checkpoints = await fetch_witness_checkpoints(session, self._config_file)
            lost_chains = await fetch_lost_chains(
                self._config_file,
                self.archive,
                (await session.call_endpoint(GET_POLICY, Empty())).ledger.roster_notes,
                audited.roster_notes,
                skips_former_shard=settings.skips_former_shard,
                skips_model_log=settings.skips_model_log,
                timeout_seconds=max(0.0, session.deadline - asyncio.get_running_loop().time()),
            )
            return Evidence(
                audited_copies=audited.copies,
                witness_checkpoints=checkpoints,
                lost_chains=lost_chains,
                fetch_claims=functools.partial(fetch_model_log_claims, self._config_file, session),
            )

        async def run_preview(session: LogSession) -> Recovery:
            return await preview_recovery(session, settings, await read_evidence(session))

        async def run_recovery(session: LogSession) -> Recovery:
            try:
                recovery = await recover_log(session, settings, functools.partial(read_evidence, session))
                if recovery.is_preview or recovery.unfinished_reason:
                    return recovery
                progress = await wait_for_copies(session)
                return msgspec.structs.replace(
                    recovery,
                    unfinished_reason=progress.delay_reason,
                    missing_file_count=progress.missing_file_count,
                )
            finally:  # Also after a failure: a shard that lacks an override may have refused the refill.
                await send_site_overrides(self._config_file, session.archive)

        if is_dry_run:
            return self.run_operation(run_preview)
        try:
            return self.run_operation(run_recovery)
        except SignatureNeededError:
            if not run_event_loop(restore_owner_rotation(self._config_file, self.archive, self.signer)):
                raise
        return self.run_operation(run_recovery)

    def _stop_releases(self) -> StopReply:
        self.archive.renew_stop_id()
        # Another command may hold the lock for its whole timeout, waiting for the witnesses.
        # A stop discloses nothing, so a damaged archive need not keep it from a replaced replica.
        return self.run_operation(submit_stop, is_exclusive=False, needs_chain=False)


def _retry_after_conflict(
    operation: Callable[[LogSession], Awaitable[Result]],
) -> Callable[[LogSession], Awaitable[Result]]:
    """Repeat `operation` if another command, such as one that had timed out, took its sequence number."""

    async def run_attempts(session: LogSession) -> Result:
        while True:  # The session's deadline bounds the loop.
            with contextlib.suppress(ConflictError):
                return await operation(session)

    return run_attempts


async def _abort_on_halt(result: Awaitable[Result], client: GroupClient) -> Result:
    """Await `result` until the gate halts. It then needs `gate recover`, which needs the caller's lock."""

    async def wait_for_halt() -> str:
        while True:
            await asyncio.sleep(CALL_TIMEOUT_SECONDS)
            with contextlib.suppress(EgressGateError):
                if reason := (await client.call(GET_POLICY, Empty(), CALL_TIMEOUT_SECONDS)).halt_reason:
                    return f"the command's outcome is unknown, because {reason}"

    return await abort_on_failure(result, wait_for_halt())
