"""The state process's side of an upload: it grants and accepts the workers' writes, and signs the replies."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from egressgate.api.ingest import WORKER_ROLES
from egressgate.api.log import Empty
from egressgate.api.shard import DELIVER_CHUNKS, ChunkDelivery, ChunkDeliveryReply, MirrorHead
from egressgate.errors import AuthorizationError, EgressGateError, NotFoundError, UnavailableError
from egressgate.node.worker_environment import WORKER_ROLE
from egressgate.shard import worker_calls as calls
from egressgate.shard.mirror_heads import MirrorHeads
from egressgate.shard.object_exchange import PartAcceptance
from egressgate.shard.payload_stores import WriteGrant
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS
from egressgate.shard.replica import ShardReplica
from egressgate.shard.segments import LoggedFile, Mirror
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.timing import COPY_WAIT_SECONDS
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.transport.error_body import JSON_CONTENT_TYPE, encode_exception
from egressgate.transport.fair_share import CHUNK_BYTES_PER_SECOND, SMALL_BODY_BYTES, FairShare
from egressgate.transport.heartbeats import hold_reply, hold_reply_until_exit
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from egressgate.transport.rpc import MSGPACK_CONTENT_TYPE, decode_body
from egressgate.transport.signed import sign_reply
from egressgate.transport.timing import MIN_CHUNK_OVERDUE_SECONDS

SendHeartbeat = Callable[[float], None] | None


class UploadEndpoints:
    def __init__(self, replica: ShardReplica, access: SiteAccess, heads: MirrorHeads) -> None:
        self._replica = replica
        self._store = replica.store
        self._writes = replica.file_copier.writes
        self._objects = replica.file_copier.objects
        self._access = access
        self._heads = heads
        # By key. It is charged the bytes that store nothing new; the quota bounds the others.
        self._waste_share = FairShare(bytes_per_second=CHUNK_BYTES_PER_SECOND)

    def add_routes(self, router: Router) -> None:
        jobs, roles = self._replica.file_copier.jobs, (WORKER_ROLE,)
        router.add_endpoint(calls.AUTHORIZE_UPLOAD, self._authorize_upload, WORKER_ROLES)
        router.add_endpoint(calls.ACCEPT_UPLOAD, self._accept_upload, WORKER_ROLES)
        router.add_endpoint(calls.REFUSE_UPLOAD, self._refuse_upload, WORKER_ROLES)
        router.add_endpoint(calls.REPORT_FORWARDS, self._record_forwards, roles)
        router.add_endpoint(calls.AUTHORIZE_FORWARD, self._authorize_forward, roles)
        router.add_endpoint(calls.ACCEPT_FORWARD, self._accept_forward, roles)
        router.add_endpoint(calls.TAKE_COPY_JOB, jobs.take_job, roles)
        router.add_endpoint(calls.FINISH_COPY_JOB, jobs.finish_job, roles)

    async def _authorize_upload(self, upload: calls.VerifiedUpload, call: Request) -> calls.UploadDecision:
        signer, grant = parse_verifier_key(upload.signer), None

        async def decide_upload(admitted: Request) -> Response:
            nonlocal grant
            delivery = decode_body(admitted.body, ChunkDelivery, is_json=upload.is_json)
            outcome = await self._grant_upload(delivery, signer, upload.size_bytes, call.send_heartbeat)
            if isinstance(outcome, WriteGrant):
                grant = outcome
                return Response(200)
            return _encode_reply(upload, outcome)

        request = Request("POST", DELIVER_CHUNKS.path, upload.body, _build_headers(upload))
        try:
            response = await self._access.admission.serve_request(
                DELIVER_CHUNKS, request, signer, decide_upload
            )
        except Exception as error:
            response = encode_exception(error)
        if grant is not None:
            member_ids = () if grant.objects else self._replica.file_copier.list_worker_member_ids()
            return calls.UploadDecision(grant=grant, member_ids=member_ids)
        return calls.UploadDecision(self._sign_reply(upload, response))

    async def _grant_upload(
        self, delivery: ChunkDelivery, signer: VerifierKey, size_bytes: int, send_heartbeat: SendHeartbeat
    ) -> WriteGrant | ChunkDeliveryReply:
        """A file without a stored entry could be a second draw of noise, so the leaf comes first."""
        replica, position = self._replica, (delivery.generation, delivery.index)
        # The leaf has the chunks' digests, so the signer needs no confirmation.
        read = await self._access.authorize_read(delivery, signer, confirms_signer=False)
        if not read.is_replica:
            raise AuthorizationError("only a replica of the log may deliver chunks")
        if (
            read.mirror is None
            or (logged := self._find_file(read.snapshot.key, read.mirror, delivery)) is None
        ):
            raise NotFoundError(f"the mirror has no entry {delivery.index} with a file {delivery.file_index}")
        key, file = logged.key, logged.file
        if size_bytes and self._waste_share.get_debt_seconds(key):
            await self._waste_share.wait_for_turn(key)
            replica.log.require_loaded()
        if logged.is_erased or not read.snapshot.is_file_needed(*position):
            self._waste_share.charge_client(key, size_bytes)
            return ChunkDeliveryReply(indexes=[])
        if not size_bytes:
            with hold_reply(send_heartbeat, COPY_WAIT_SECONDS):
                await replica.file_copier.wait_for_file(key, read.mirror.origin, position)
            replica.log.require_loaded()
        if self._store.files.open_store(key).has_file(file):
            self._waste_share.charge_client(key, size_bytes)
            await replica.file_quorum.require_copies(read.snapshot, *position)
        if self._objects is not None:
            with hold_reply_until_exit(send_heartbeat):
                await replica.quota.load_repeated_bytes(key, position)
        replica.quota.reserve_upload(key, position)
        if self._objects is not None:
            with hold_reply_until_exit(send_heartbeat):
                if size_bytes and (grant := await self._objects.grant_write(logged)):
                    self._writes.record_write(key)
                    return grant
                missing = await self._objects.answer_probe(logged)
        elif size_bytes and (grant := await self._writes.grant_write(key, position, file)):
            replica.pending_forwards.record_upload(key, position, is_finished=False)
            return grant
        else:
            missing = await self._writes.list_missing_chunks(key, position, file)
        return await self._build_reply(key, delivery, signer, missing, send_heartbeat)

    def _find_file(self, key: str, mirror: Mirror, delivery: ChunkDelivery) -> LoggedFile | None:
        """The index of missing files spares a usual upload the decoding of its leaf's record."""
        self._replica.log.require_loaded()
        row = self._store.files.find_missing_row(key, (delivery.generation, delivery.index))
        if row is not None and delivery.index < mirror.ledger.size and delivery.file_index < len(row.files):
            return LoggedFile(key, delivery.generation, delivery.index, row.files[delivery.file_index])
        return self._store.segments.find_file(mirror, delivery.index, delivery.file_index)

    async def _accept_upload(self, report: calls.WrittenUpload, call: Request) -> calls.UploadDecision:
        upload, grant = report.upload, report.written.grant
        self._replica.pending_forwards.record_report(report.forwards)
        is_refused = False
        try:
            delivery = decode_body(upload.body, ChunkDelivery, is_json=upload.is_json)
            self._access.authorize_site(
                delivery.expand_notes(self._access.find_chain), signer := parse_verifier_key(upload.signer)
            )
            missing, is_refused, is_on_majority = await self._accept_range(report, call.send_heartbeat)
            if missing is None:
                return calls.UploadDecision(is_part_refused=is_refused)
            if is_refused:
                self._waste_share.charge_client(grant.key, upload.size_bytes, request_count=1)
            if not is_on_majority:  # A replica that is cut off must send the gate to another one.
                await self._replica.confirm_state(grant.key)
            reply = await self._build_reply(grant.key, delivery, signer, missing, call.send_heartbeat)
        except Exception as error:
            response = self._sign_reply(upload, encode_exception(error))
            return calls.UploadDecision(response, is_part_refused=is_refused)
        response = self._access.admission.add_reply_headers(DELIVER_CHUNKS, _encode_reply(upload, reply))
        # Without a grant, the site's next request must wait for its shares.
        is_cheap = len(upload.body) <= SMALL_BODY_BYTES and not self._waste_share.get_debt_seconds(grant.key)
        return calls.UploadDecision(
            self._sign_reply(upload, response),
            keeps_grant=bool(missing) and is_cheap and not is_refused,
            is_part_refused=is_refused,
        )

    async def _accept_range(
        self, report: calls.WrittenUpload, send_heartbeat: SendHeartbeat
    ) -> PartAcceptance:
        grant = (written := report.written).grant
        if grant.objects is not None:
            if self._objects is None:
                raise UnavailableError("this replica has no payload_uri")
            self._writes.record_write(grant.key)
            with hold_reply(send_heartbeat, CONFIRM_TIMEOUT_SECONDS):
                self._replica.log.require_loaded()
                await self._replica.quota.load_repeated_bytes(grant.key, grant.position)
                refusal = self._replica.quota.find_file_refusal(grant.key, grant.position)
                return await self._objects.accept_part(written, has_quota=refusal is None)
        is_repeated = self._store.files.open_store(grant.key).has_accepted_chunks(
            grant.file, range(written.start, written.end)
        )
        if (missing := await self._writes.accept_range(written)) is not None and not is_repeated:
            self._replica.pending_forwards.record_upload(grant.key, grant.position, is_finished=not missing)
        return PartAcceptance(missing, is_repeated, report.is_on_majority)

    async def _refuse_upload(self, refusal: calls.RefusedUpload, _: Request) -> Response:
        if refusal.key is not None:
            self._waste_share.charge_client(refusal.key, refusal.upload.size_bytes, request_count=1)
        return self._sign_reply(
            refusal.upload, Response(refusal.status, refusal.body, {"content-type": JSON_CONTENT_TYPE})
        )

    async def _record_forwards(self, report: calls.ForwardReport, _: Request) -> Empty:
        self._replica.pending_forwards.record_report(report)
        return Empty()

    async def _authorize_forward(self, forwarded: calls.ForwardedFile, _: Request) -> calls.ForwardDecision:
        key, position, file = forwarded.key, forwarded.position, forwarded.file
        if self._writes.is_file_awaited(key, position, file):
            self._replica.quota.reserve_copy(key, position)
            return calls.ForwardDecision(await self._writes.grant_write(key, position, file))
        if key in self._store.files.keys and self._store.files.open_store(key).has_file(file):
            return calls.ForwardDecision(None)
        raise UnavailableError(f"no leaf of this replica lacks payload {file.sha256}")

    async def _accept_forward(self, written: calls.WrittenRange, _: Request) -> calls.RangeAcceptance:
        missing = await self._writes.accept_range(written)
        return calls.RangeAcceptance(is_accepted=missing is not None, is_complete=missing == [])

    async def _build_reply(
        self,
        key: str,
        delivery: ChunkDelivery,
        signer: VerifierKey,
        missing: list[int],
        send_heartbeat: SendHeartbeat,
    ) -> ChunkDeliveryReply:
        """Add the head after the log's last file, unless a longer wait would make the gate repeat chunks."""
        head: MirrorHead | None = None
        timeout_seconds = CONFIRM_TIMEOUT_SECONDS if send_heartbeat else MIN_CHUNK_OVERDUE_SECONDS / 2
        with contextlib.suppress(EgressGateError, TimeoutError):
            self._replica.log.require_loaded()
            if not missing and not self._store.files.list_missing_rows(key, delivery.generation):
                with hold_reply(send_heartbeat, timeout_seconds):
                    async with asyncio.timeout(timeout_seconds):
                        head = await self._heads.read_head(delivery, signer)
        return ChunkDeliveryReply(indexes=missing, head=head)

    def _sign_reply(self, upload: calls.VerifiedUpload, response: Response) -> Response:
        return sign_reply(response, upload.digest, self._replica.settings.key)


def _build_headers(upload: calls.VerifiedUpload) -> dict[str, str]:
    return {"content-type": JSON_CONTENT_TYPE if upload.is_json else MSGPACK_CONTENT_TYPE}


def _encode_reply(upload: calls.VerifiedUpload, reply: ChunkDeliveryReply) -> Response:
    encode = msgspec.json.encode if upload.is_json else msgspec.msgpack.encode
    return Response(200, encode(reply), _build_headers(upload))
