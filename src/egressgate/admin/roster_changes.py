"""Changes to the keys and witnesses of an organisation's log: a site's gate, or the vendor's model log.

A change has three steps. Its new keys and its roster are written to the organisation's directory; the owner
signs the roster and the log commits it; then the replaced keys are deleted. `admin/pending_change.py`
decides whether a call continues an unfinished change.
"""

import contextlib
import dataclasses
import functools
import logging
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.admin.key_files import install_auditor_key, replace_key
from egressgate.admin.owner_audit import load_auditor_config
from egressgate.admin.pending_change import (
    REPLACEMENT_PREFIX,
    ChangeRequest,
    PendingChange,
    list_unfinished_changes,
    select_change,
    split_changes,
)
from egressgate.admin.replacement import (
    check_reported_serials,
    is_authority_external,
    require_signing_majority,
    write_replacement,
)
from egressgate.admin.revocation import confirm_revocation
from egressgate.admin.vendor_revocation import confirm_vendor_roster
from egressgate.admin.witness_keys import find_key_mismatches
from egressgate.aggregator.config import OperatorConfig
from egressgate.api.log import Empty
from egressgate.api.model_log import READ_MODEL_HEAD, ModelHeadRequest
from egressgate.api.vendor import READ_COMMITTED_CHAIN
from egressgate.authorization.vouching import VOUCHER_LIFETIME_SECONDS
from egressgate.errors import (
    AuthorizationError,
    ConflictError,
    InputError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.canonical import compute_digest, encode_canonical
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.revocation import (
    ROSTER_CHECK_LIFETIME_SECONDS,
    ClientRole,
    compute_minimum_serials,
    encode_revocation,
    list_auditor_keys,
    parse_minimum_serial,
)
from egressgate.ledger.roster import Roster, TreeHead, Witness
from egressgate.ledger.site_removal import map_removals
from egressgate.node.event_loop import run_event_loop
from egressgate.node.revocations import Revocations
from egressgate.owner.archive import Archive
from egressgate.owner.client import LogClient, Owner
from egressgate.owner.files import read_json_file, write_json_file
from egressgate.owner.recovery import build_next_roster
from egressgate.owner.recovery.evidence import find_lost_checkpoint, read_checkpoint
from egressgate.owner.recovery.lost_witnesses import fetch_witness_checkpoints
from egressgate.owner.session import LogSession, fetch_policy, find_diverged_sequence
from egressgate.owner.signer import SignatureNeededError, list_key_files
from egressgate.owner.supersession import KeyKind
from egressgate.owner.token_key import TokenKey, load_message_signer
from egressgate.provision.enrolment import check_owner_key
from egressgate.provision.layout import NodeLayout
from egressgate.provision.organisation import Organisation, compute_witness_threshold
from egressgate.provision.site import load_site
from egressgate.provision.vendor import VENDOR_FILE_NAME, load_vendor_record
from egressgate.storage.files import delete_file, write_file
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.tlog.note import parse_note
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, DEFAULT_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)

_ROSTER_GROWTH_BYTES = 512  # A successor's roster adds a checkpoint, and a later key may have a longer name.
_KEY_CHANGES = "revoke-certificate", "rotate-key"
_RESUME_ADVICE = "To finish this change with the same keys, repeat the command with --resume"

# Writes the new keys and returns the next roster, given the chain and the last witnessed checkpoint if known.
_Prepare = Callable[[RosterChain, TreeHead | None], Roster]


class RosterResult(msgspec.Struct, frozen=True, kw_only=True):
    roster: Roster
    index: int | None  # Of the log entry; None if the change was only prepared.
    is_resumed: bool  # An earlier call prepared this roster and its keys.
    is_check_only: bool = False  # The log had acknowledged this roster to an earlier call.
    needs_certificate: bool = False  # The new replica needs a certificate of another authority.


class RosterEditor:
    """`config_file` is `owner.toml` or `operator.toml`, in its organisation's directory."""

    def __init__(self, config_file: Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        directory = config_file.parent
        self._is_model_log = (directory / VENDOR_FILE_NAME).exists()
        if self._is_model_log:
            config, layout = load_config(config_file, OperatorConfig), load_vendor_record(directory).layout
            self.organisation = Organisation(directory, layout, administrator_tls=config.tls)
            signer = self.organisation.signer
            archive = Archive(signer.archive_directory, config.model_log)
            self._client = LogClient(config.tls, config.model_log_urls, signer, archive, timeout_seconds)
            self._tls = config.tls
        else:
            self._client = owner = Owner(config_file, timeout_seconds)
            self._tls = owner.config.tls
            self.organisation = load_site(config_file)
        self._pending_file = self.organisation.log_directory / "pending-change.json"
        self._config_file = config_file
        self._timeout_seconds = timeout_seconds

    def get_chain(self) -> RosterChain:
        """Return the log's chain, or the owner's copy of it if the log does not answer."""
        return self._client.run_operation(self._refresh_chain)[0]

    def read_archived_chain(self) -> RosterChain:
        return self._client.archive.read_chain()

    def get_member(self, member_id: int | None) -> NodeLayout:
        members = self.organisation.layout.list_replicas()
        if member_id is None or not 0 <= member_id < len(members):
            raise InputError(f"the member ID must be from 0 to {len(members) - 1}, not {member_id}")
        return members[member_id]

    def replace_replica(
        self, member_id: int, *, is_prepare_only: bool = False, is_resume: bool = False
    ) -> RosterResult:
        """Write a new directory for a lost replica, and revoke the old one's key and certificate.

        Raises `UnavailableError`, after the revocation, while the replacements that no client has reported
        form a majority. A call with `is_resume` then only repeats that check.
        """
        node = self.get_member(member_id)
        needs_certificate = is_authority_external(self.organisation, self._tls)

        def prepare_replacement(chain: RosterChain, _: TreeHead | None) -> Roster:
            require_signing_majority(self.organisation, node, chain.roster, self._tls)
            replicas = list(chain.roster.replicas)
            serial = replicas[member_id].serial
            replicas[member_id] = write_replacement(self.organisation, node, len(chain.notes), serial)
            ca_file = self.organisation.get_tls_config(node.directory_name).ca_file
            write_file(ca_file, self._tls.ca_file.read_bytes(), is_secret=True)
            return build_next_roster(chain, replicas=tuple(replicas))

        def check_reports() -> None:
            time.sleep(VOUCHER_LIFETIME_SECONDS)  # A client may still hold vouchers for the old certificate.
            self._client.run_operation(
                lambda session: check_reported_serials(session, self.organisation, node)
            )

        pending = self._read_pending_change()
        if pending is not None and pending.may_await_handover(
            self.get_chain()
        ):  # That needs the former keys.
            former_roster = self.read_archived_chain().rosters[: pending.roster.epoch][-1]
            require_signing_majority(self.organisation, node, former_roster)
        request = ChangeRequest(f"{REPLACEMENT_PREFIX}{member_id}", is_prepare_only, is_resume)
        result = self._change_roster(request, prepare_replacement, check_result=check_reports)
        return replace(result, needs_certificate=needs_certificate)

    def revoke_certificate(
        self, role: ClientRole, *, is_prepare_only: bool = False, is_resume: bool = False
    ) -> RosterResult:
        """Issue a new TLS key and certificate for `role`, and revoke all its earlier certificates."""
        if role not in self.organisation.client_roles:
            name = "the vendor's operator.toml" if role == "operator" else "a site's owner.toml"
            raise InputError(f"the {role}'s certificate is revoked with {name}")

        def prepare_revocation(chain: RosterChain, _: TreeHead | None) -> Roster:
            minimum_serial = compute_minimum_serials(chain.notes).get(role, 0)
            serial = self.organisation.reissue_client_certificate(role, minimum_serial)
            # The chain keeps earlier revocations, so this link needs only the new one.
            keys = (*list_auditor_keys(chain.roster), encode_revocation(role, serial))
            return build_next_roster(chain, auditor_keys=keys)

        if role == self.organisation.client_roles[0]:
            self._restore_access(role)
        request = ChangeRequest(f"revoke-certificate {role}", is_prepare_only, is_resume)
        # Until then, a replica that lacks the roster may rely on an earlier check.
        wait_for_checks = functools.partial(
            time.sleep, ROSTER_CHECK_LIFETIME_SECONDS * (not self._is_model_log)
        )
        return self._change_roster(request, prepare_revocation, check_result=wait_for_checks)

    def rotate_key(
        self,
        kind: KeyKind,
        member_id: int | None = None,
        new_owner_key: str | TokenKey | None = None,
        *,
        is_prepare_only: bool = False,
        is_resume: bool = False,
    ) -> RosterResult:
        """Replace one key. `member_id` selects the replica, and `new_owner_key` is offline or in a token."""
        if (member_id is not None and kind != "replica") or (new_owner_key is not None and kind != "owner"):
            raise InputError("a member ID applies only to a replica key, and a new key only to the owner's")
        if kind == "auditor" and self._is_model_log:
            raise InputError("the model log has no auditor key")
        if kind == "replica":
            self.get_member(member_id)
        if new_owner_key is not None:
            check_owner_key("the new owner key", new_owner_key)
            new_owner_key = self.organisation.signer.register_key(new_owner_key)
        arguments = [str(value) for value in (kind, member_id, new_owner_key) if value is not None]
        description = f"rotate-key {' '.join(arguments)}"
        return self._change_roster(
            ChangeRequest(description, is_prepare_only, is_resume, creates_keys=new_owner_key is None),
            lambda chain, _: self._prepare_rotation(chain, kind, member_id, new_owner_key),
        )

    def set_witnesses(
        self,
        witnesses: Sequence[Witness],
        threshold: int | None = None,
        *,
        is_override: bool = False,
        is_resume: bool = False,
    ) -> RosterResult:
        """Replace the witnesses. An override needs no signature from the old ones, and audits flag it."""
        fields = {
            "witnesses": tuple(witnesses),
            "witness_threshold": compute_witness_threshold(witnesses) if threshold is None else threshold,
        }
        self._check_witness_keys(
            build_next_roster(self._client.archive.find_chain() or self.get_chain(), **fields)
        )

        def prepare_witnesses(chain: RosterChain, last_witnessed: TreeHead | None) -> Roster:
            if is_override and last_witnessed is None:
                raise UnavailableError("the log did not report the last witnessed checkpoint")
            return build_next_roster(chain, last_witnessed=last_witnessed if is_override else None, **fields)

        description = (
            f"set-witnesses{' --override' * is_override} {compute_digest(encode_canonical(fields))[:8]}"
        )
        request = ChangeRequest(description, is_resume=is_resume, creates_keys=False)
        if is_override and not is_resume and self._read_pending_change() is not None:
            # An unfinished override may name the checkpoint from before a refill. A conflict discards it.
            with contextlib.suppress(ConflictError):
                return self._change_roster(request, prepare_witnesses, is_override=True)
        return self._change_roster(request, prepare_witnesses, is_override=is_override)

    def set_enrolment(self, enrolment_note: str) -> RosterResult:
        """Log the vendor's new enrolment, which may differ from the old one only in its mirror."""
        return self._change_once(
            "set-enrolment", lambda chain, _: build_next_roster(chain, enrolment=enrolment_note)
        )

    def raise_serials(self, minimum_serials: Sequence[int]) -> RosterResult:
        """Revoke each replica's certificates below its item of `minimum_serials`."""

        def prepare_serials(chain: RosterChain, _: TreeHead | None) -> Roster:
            pairs = zip(chain.roster.replicas, minimum_serials, strict=True)
            replicas = tuple(replace(each, serial=max(each.serial, serial)) for each, serial in pairs)
            return (
                chain.roster
                if replicas == chain.roster.replicas
                else build_next_roster(chain, replicas=replicas)
            )

        return self._change_once("raise-serials", prepare_serials)

    def write_serials(self) -> tuple[Path, bool]:
        """Write the replicas' serials for the log's client, and the revocations for the nodes, from the log.

        Return the client's file, and whether the nodes' files were written.
        """
        with self.organisation.hold_lock(self._timeout_seconds):
            chain, _ = self._client.run_operation(self._fetch_chain)
            return self.organisation.write_replica_serials(chain), self._write_revocations(chain)

    def set_services(
        self, enrolment_note: str, witnesses: tuple[Witness, ...], description: str
    ) -> RosterResult:
        """Log both in one roster, with the same threshold. If the newest roster has them, await its proof."""

        def prepare_services(chain: RosterChain, _: TreeHead | None) -> Roster:
            if (chain.roster.enrolment, chain.roster.witnesses) == (enrolment_note, witnesses):
                return chain.roster
            return build_next_roster(chain, enrolment=enrolment_note, witnesses=witnesses)

        chain = self.read_archived_chain()
        roster = prepare_services(chain, None)
        if roster.epoch == 0 or chain.rosters[roster.epoch - 1].generation != roster.generation:
            return RosterResult(roster=roster, index=0, is_resumed=True)  # It is in the log's genesis entry.
        return self._change_roster(ChangeRequest(description, creates_keys=False), prepare_services)

    def add_annotations(self, annotations: Sequence[str], description: str) -> RosterResult:
        """Log a roster with `annotations`. If the chain has one, await its proof."""

        def prepare_annotations(chain: RosterChain, _: TreeHead | None) -> Roster:
            logged = (roster for roster in chain.rosters if set(annotations) <= set(roster.auditor_keys))
            keys = (*list_auditor_keys(chain.roster), *annotations)
            return next(logged, None) or build_next_roster(chain, auditor_keys=keys)

        return self._change_once(description, prepare_annotations)

    def cancel_change(self) -> str | None:
        """Forget the unfinished change and return its description. The log may still have committed it."""
        with self.organisation.hold_lock(self._timeout_seconds):
            pending = self._read_pending_change()
            self._remove_pending_change()
        return (
            None
            if pending is None
            else ", ".join(each.description for each in (pending, *pending.queued_changes))
        )

    def _change_once(self, description: str, prepare: _Prepare) -> RosterResult:
        """Make a change that no later call continues, because its arguments may give another roster."""
        try:
            request = ChangeRequest(description, creates_keys=False, continues_pending=False)
            return self._change_roster(request, prepare)
        finally:
            if (pending := self._read_pending_change()) is not None and pending.description == description:
                self.cancel_change()

    def _check_witness_keys(self, roster: Roster) -> None:
        _check_structure(roster)
        self.get_chain()  # It updates the archive, whose last roster may list a replaced witness.
        current_witnesses = self.read_archived_chain().roster.witnesses
        known_pairs = {(each.key, each.url) for each in current_witnesses if not each.is_standard}
        witnesses = [
            each
            for each in roster.witnesses
            if not each.is_standard and (each.key, each.url) not in known_pairs
        ]
        path, mismatches = self._config_file, []
        with contextlib.suppress(InputError):  # The auditor's files may exist only on another machine.
            config = load_config(path, OperatorConfig) if self._is_model_log else load_auditor_config(path)
            mismatches = run_event_loop(find_key_mismatches(config.outbound, witnesses))
        if mismatches:
            raise InputError(f"no witness was changed: {'; '.join(mismatches)}")

    def _restore_access(self, role: str) -> None:
        """Reissue the caller's certificate if the log has revoked it, as it may be after a restore."""
        try:
            self.get_chain()
        except AuthorizationError as error:
            if (minimum_serial := parse_minimum_serial(str(error), role)) is None:
                raise
            with self.organisation.hold_lock(self._timeout_seconds):
                self.organisation.reissue_client_certificate(role, minimum_serial)

    def _change_roster(
        self,
        request: ChangeRequest,
        prepare: _Prepare,
        *,
        is_override: bool = False,
        check_result: Callable[[], None] = lambda: None,
    ) -> RosterResult:
        # A recovery may need any other change.
        aborts_on_halt = request.description.startswith(_KEY_CHANGES) and not self._is_model_log
        is_revocation = request.creates_keys or request.description.startswith(_KEY_CHANGES)
        with self.organisation.hold_lock(self._timeout_seconds):
            deadline = time.monotonic() + self._timeout_seconds
            # 1. Write the new keys and the roster, unless the request continues the pending change.
            chain, pending, is_resumed = self._client.run_operation(
                lambda session: self._prepare_change(session, request, prepare, is_override),
                aborts_on_halt=aborts_on_halt,
            )
            result = RosterResult(roster=pending.roster, index=None, is_resumed=is_resumed)
            if request.is_prepare_only:
                return result
            try:
                # 2. Log the roster. This session has the owner's new certificate, if step 1 issued one.
                index, pending = self._client.run_operation(
                    lambda session: self._commit_roster(
                        dataclasses.replace(session, deadline=deadline), chain, pending
                    ),
                    aborts_on_halt=aborts_on_halt,
                )
                # 3. Confirm the change. The pending file remains until then.
                self._install_keys(self.read_archived_chain())
                write_json_file(self._pending_file, replace(pending, is_submitted=False))
                witnessed = verify_chain(self.read_archived_chain().notes[: pending.roster.epoch + 1])
                if request.description == "revoke-certificate operator":
                    run_event_loop(confirm_vendor_roster(self._config_file, witnessed, deadline))
                elif is_revocation and not self._is_model_log:  # Its mirror precedes its witnesses.
                    run_event_loop(confirm_revocation(self._config_file, witnessed, deadline))
                check_result()
            except UnavailableError as error:
                if request.creates_keys:
                    error.args = (f"{error}. {_RESUME_ADVICE}",)
                raise
            # 4. Until the vendor has the roster, a restore can put the replaced keys in force again.
            self._delete_retired_keys(self.read_archived_chain())
            self._end_change(pending)
        return replace(
            result,
            roster=pending.roster,
            index=index,
            is_check_only=pending.roster in chain.rosters and not pending.is_submitted,
        )

    async def _prepare_change(
        self, session: LogSession, request: ChangeRequest, prepare: _Prepare, is_override: bool
    ) -> tuple[RosterChain, PendingChange, bool]:
        """Return the log's chain, the change, and whether an earlier call prepared it."""
        pending = self._read_pending_change()
        stored_changes = (pending, *pending.queued_changes) if pending else ()
        is_repeat = any(each.description == request.description for each in stored_changes)
        # A restored archive lacks the roster that another copy logged, so only the log can decide a repeat.
        needs_log = is_repeat and request.creates_keys and not (request.is_resume or request.is_prepare_only)
        chain, last_witnessed = await (self._fetch_chain if needs_log else self._refresh_chain)(session)
        if is_override and not self._is_model_log:
            await _check_no_command_is_lost(session)
            await _check_no_witness_holds_more(session, self._config_file)
        queued_changes: tuple[PendingChange, ...] = ()
        if pending is not None and not is_override:
            pending, queued_changes = split_changes(request, list_unfinished_changes(pending, chain), chain)
        if (pending := select_change(request, pending, chain)) is not None:
            return chain, replace(pending, queued_changes=queued_changes), True
        roster = prepare(chain, last_witnessed)
        _check_structure(roster)
        pending = PendingChange(
            description=request.description,
            roster=roster,
            is_submitted=not request.is_prepare_only,
            queued_changes=queued_changes,
        )
        write_json_file(self._pending_file, pending)
        return chain, pending, False

    async def _commit_roster(
        self, session: LogSession, chain: RosterChain, pending: PendingChange
    ) -> tuple[int, PendingChange]:
        """Return the index of the roster's entry, and `pending` with the epoch that it got."""
        roster = pending.roster
        if roster not in chain.rosters:
            try:
                (note,) = session.signer.sign_statements(
                    [roster], chain.rosters[: roster.epoch][-1].owner_key
                )
            except SignatureNeededError:
                write_json_file(self._pending_file, replace(pending, is_submitted=False))
                raise
        elif roster.generation < chain.roster.generation:
            return 0, pending  # It is in the successor's genesis entry.
        else:
            note = chain.notes[roster.epoch]  # The key that signed it may be deleted by now.
        write_json_file(self._pending_file, replace(pending, is_submitted=True))
        try:
            return (await session.submit_roster(note)).index, pending
        except (ConflictError, RefusedError):
            if pending.queued_changes:
                chain, _ = await self._fetch_chain(session)
            change, *queued_changes = list_unfinished_changes(pending, chain)
            if change.description != pending.description or change.roster == roster:
                self._end_change(pending)
                raise
        change = replace(change, queued_changes=tuple(queued_changes))
        return await self._commit_roster(session, chain, change)

    async def _refresh_chain(self, session: LogSession) -> tuple[RosterChain, TreeHead | None]:
        """Like `_fetch_chain`, but return the archive's chain unless the log answers soon."""
        # A group that lacks a quorum may need its replacement replica to regain one.
        with contextlib.suppress(UnavailableError):
            return await self._fetch_chain(session.limit_time(CALL_TIMEOUT_SECONDS))
        return session.archive.read_chain(), None

    async def _fetch_chain(self, session: LogSession) -> tuple[RosterChain, TreeHead | None]:
        """Update the archive, and return the log's chain and its last witnessed checkpoint."""
        if not self._is_model_log:
            last_witnessed = (await fetch_policy(session)).last_witnessed
            return session.archive.read_chain(), last_witnessed or TreeHead(0, EMPTY_ROOT.hex())
        request = ModelHeadRequest(origin=session.archive.anchor.origin, is_linearizable=True)
        # It is not archived, because `model recover` requires every archived roster from the mirror.
        notes = (await session.call_endpoint(READ_COMMITTED_CHAIN, Empty())).roster_notes
        committed = verify_chain(notes) if notes else session.archive.read_chain()
        try:
            head = await session.call_endpoint(READ_MODEL_HEAD, request)
        except UnavailableError:  # A log that was refilled without its witnesses has no checkpoint.
            return session.archive.read_chain().select_longer(committed), TreeHead(0, EMPTY_ROOT.hex())
        chain = session.archive.extend_chain(head.roster_notes).select_longer(committed)
        checkpoint = parse_checkpoint(parse_note(head.checkpoint).text)
        return chain, TreeHead(checkpoint.size, checkpoint.root.hex())

    def _prepare_rotation(
        self, chain: RosterChain, kind: KeyKind, member_id: int | None, new_owner_key: str | None
    ) -> Roster:
        signer, label = self.organisation.signer, self.organisation.find_unused_key_label(len(chain.notes))
        if new_owner_key is not None:
            roster = build_next_roster(chain, owner_key=new_owner_key)
            if isinstance(new_key := signer.find_key(new_owner_key), TokenKey):
                new_key.check_signing(len(roster.encode_text()) + _ROSTER_GROWTH_BYTES)
            return roster
        if kind == "owner" and isinstance(signer.find_key(chain.roster.owner_key), TokenKey):
            raise InputError("the owner's key is in a token, so name its successor with --new-key")
        return replace_key(self.organisation, build_next_roster(chain), kind, member_id or 0, label)

    def _delete_retired_keys(self, chain: RosterChain) -> None:
        organisation = self.organisation
        retired_keys = set().union(*map(_list_public_keys, chain.rosters)) - _list_public_keys(chain.roster)
        # A cancelled or interrupted rotation has lost its epoch, and its key must reach no further replica.
        unused_files = organisation.log_directory.glob(f"log-{chain.roster.epoch}[-.]*key")
        unused_keys = {load_signing_key(path).verifier.public_key for path in unused_files}
        retired_keys |= unused_keys - _list_public_keys(chain.roster)
        directories = [organisation.get_key_directory(node) for node in organisation.layout.list_replicas()]
        # A configured `key_directory` may be read-only, or hold the current key of another site.
        for directory in (*directories, organisation.log_directory, organisation.default_key_directory):
            for key_file in list_key_files(directory):
                try:
                    public_key = load_message_signer(key_file).verifier.public_key
                except InputError as error:  # The file may be another program's, and the roster is logged.
                    logger.warning("%s is kept; delete it if it is a retired key: %s", key_file, error)
                    continue
                if public_key in retired_keys:
                    delete_file(key_file)

    def _install_keys(self, chain: RosterChain) -> None:
        """Put the auditor's new key in use, and write the files that derive from `chain`."""
        organisation = self.organisation
        install_auditor_key(organisation, chain)
        organisation.write_policy_file(chain)
        self._write_revocations(chain)
        try:
            organisation.write_replica_serials(chain)
        except OSError as error:  # The directory may be the client's own, and the roster is logged.
            logger.warning(
                "cannot write %s: %s; run `roster write-serials`", organisation.serials_file, error
            )

    def _write_revocations(self, chain: RosterChain) -> bool:
        """Return whether `chain` has a revocation that `revocations.json` now holds."""
        organisation = self.organisation
        serial = compute_minimum_serials(chain.notes).get(organisation.client_roles[0], 0)
        removals = map_removals(chain.notes) if chain.enrolment.is_model_log else {}
        if not serial and not removals:
            return False
        revocations = organisation.read_revocations() if chain.enrolment.is_model_log else Revocations()
        if chain.enrolment.is_model_log and not revocations.has_newest_key(chain):
            logger.warning("this directory predates `vendor rotate-key`; copy no revocations.json from it")
            return False
        organisation.write_revocations(
            replace(revocations, minimum_operator_serial=serial, removed_sites=dict(removals))
        )
        return True

    def _read_pending_change(self) -> PendingChange | None:
        return read_json_file(self._pending_file, PendingChange) if self._pending_file.exists() else None

    def _end_change(self, pending: PendingChange) -> None:
        """Forget `pending`. The first of its queued changes becomes the pending one."""
        unfinished = list_unfinished_changes(pending, self.read_archived_chain())
        if changes := [each for each in unfinished if each.description != pending.description]:
            write_json_file(self._pending_file, replace(changes[0], queued_changes=tuple(changes[1:])))
        else:
            self._remove_pending_change()
        for change in changes:
            logger.warning("`roster %s` is unfinished; repeat it with --resume", change.description)

    def _remove_pending_change(self) -> None:
        delete_file(self._pending_file)


async def _check_no_command_is_lost(session: LogSession) -> None:
    """New witnesses would accept a restored log that lacks an undelivered command, such as a pause."""
    archive, ledger = session.archive, (await fetch_policy(session)).ledger
    # `gate recover` stops a gate that lacks a closure, and no resume is signed until the closure is repeated.
    closure_files = [] if ledger.is_paused else archive.list_lost_closure_files(ledger)
    if (sequence := await find_diverged_sequence(session, ledger)) is not None:
        ledger = replace(ledger, next_sequence=sequence)
    if files := archive.list_lost_command_files(ledger) + closure_files:
        raise RefusedError(
            "the gate has lost commands that it acknowledged; run `egressgate gate recover` first. "
            f"If the mirror lacks them too, move away {', '.join(map(str, files))}, "
            "and issue those commands again after the override"
        )


async def _check_no_witness_holds_more(session: LogSession, config_file: Path) -> None:
    """Once a witness is replaced, nothing shows the releases that only it has seen."""
    notes = await fetch_witness_checkpoints(session, config_file)
    if (note := await find_lost_checkpoint(session, session.archive.read_chain(), notes)) is not None:
        raise RefusedError(
            f"a present witness holds a checkpoint of size {read_checkpoint(note).size} that the gate lacks; "
            "run `egressgate gate recover --skip-lost-witnesses` first"
        )


def _list_public_keys(roster: Roster) -> set[bytes]:
    keys = (roster.owner_key, roster.log_key, *(replica.key for replica in roster.replicas))
    return {parse_verifier_key(key).public_key for key in keys}


def _check_structure(roster: Roster) -> None:
    try:
        msgspec.json.decode(encode_canonical(roster), type=Roster).verify_structure()
    except (msgspec.ValidationError, VerificationError) as error:
        raise InputError(f"the new roster is invalid: {error}") from error
