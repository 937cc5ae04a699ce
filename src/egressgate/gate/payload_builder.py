"""Makes the payloads of a request's admitted releases, and stores those that are files on a majority."""

import asyncio
import contextlib
import functools
import hashlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import cast

from egressgate import limits
from egressgate.api.gate import ReleaseRequest
from egressgate.errors import CorruptStateError, InputError, NotFoundError
from egressgate.gate.periods import GateLog
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.payload_file import PayloadFile, compute_chunk_digests
from egressgate.ledger.schedule import Charge
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.gaussian import generate_seed
from egressgate.privacy.noise import Sampler, add_noise, batch_opendp_calls, bind_seed
from egressgate.privacy.plan import VALUE_SIZE_BYTES, decode_plan
from egressgate.privacy.replay_record import ReplayRecord, encrypt_record

# OpenDP draws this many in about 1 ms. For fewer, waking a worker thread costs more than it saves.
_MAX_INLINE_VALUE_COUNT = 64


@dataclass(frozen=True, slots=True)
class Draw:
    """The noise of one attempt at one release. Only a replayable charge has a `seed`."""

    charge: Charge
    sampler: Sampler = field(repr=False)
    seed: bytes = field(default=b"", repr=False)


# By query: the noised values of an upload or their stored file, and their draw.
UploadedPayloads = Mapping[str, tuple[Draw, memoryview | PayloadFile]]


class MissingTotalsError(NotFoundError):
    """The ledger would admit the queries of `charges`, whose totals must be uploaded first."""

    def __init__(self, charges: dict[str, Charge]) -> None:
        super().__init__("the leader lacks chunks of the totals; nothing was charged")
        self.charges = charges


def create_draw(charge: Charge, sampler: Sampler) -> Draw:
    """A replayable charge ignores the configured `sampler`, because OpenDP's has no seed."""
    if not charge.is_replayable:
        return Draw(charge, sampler)
    return Draw(charge, bind_seed(seed := generate_seed()), seed)


def is_stored_as_file(ledger: SiteLedger, charge: Charge) -> bool:
    is_large = charge.payload_size_bytes > limits.MAX_INLINE_PAYLOAD_BYTES
    return is_large and ledger.supports_feature(LogFeature.PAYLOAD_FILES)


def require_totals_size(query: str, charge: Charge, size_bytes: int) -> None:
    if size_bytes != charge.value_count * VALUE_SIZE_BYTES:
        raise InputError(f"the totals of query {query} do not have the size that the plan fixes")


async def store_files(
    log: GateLog, contents: dict[str, memoryview | PayloadFile], holds: contextlib.ExitStack
) -> dict[str, PayloadFile]:
    """Write the payloads that are not files yet. `holds` keeps every file from deletion.

    It empties `contents`, because their copy can stall, and no limit on memory may count them then.
    """
    if size_bytes := sum(len(content) for content in contents.values() if isinstance(content, memoryview)):
        await log.require_space(size_bytes)
    return {query: await _store_file(log, contents.pop(query), holds) for query in list(contents)}


async def _store_file(
    log: GateLog, content: memoryview | PayloadFile, holds: contextlib.ExitStack
) -> PayloadFile:
    if isinstance(content, PayloadFile):
        holds.enter_context(log.payloads.hold_files([content]))
        return content
    run_in_worker = log.environment.run_in_worker
    chunk_digests, digest = await asyncio.gather(
        run_in_worker(functools.partial(compute_chunk_digests, content)),
        run_in_worker(lambda: hashlib.sha256(content).hexdigest()),
    )
    file = PayloadFile(size_bytes=len(content), chunk_digests=chunk_digests, sha256=digest)
    holds.enter_context(log.payloads.hold_files([file]))
    log.chunk_push.announce_file(file)
    if missing := await log.payloads.write_verified_chunks(file, 0, cast(bytes, content)):
        raise CorruptStateError(f"chunk {missing[0]} of a payload was damaged during its write")
    return file


class PayloadBuilder:
    """The payloads of one request. One whose charge has changed is replaced, with other noise."""

    def __init__(
        self, log: GateLog, sampler: Sampler, request: ReleaseRequest, uploaded: UploadedPayloads
    ) -> None:
        self._log = log
        self._sampler = sampler
        self._request = request
        self._readings = request.readings or {}
        self._uploaded = dict(uploaded)
        self._payloads: dict[str, tuple[Draw, bytes | PayloadFile]] = {}
        self._file_holds = contextlib.ExitStack()

    def count_record_bytes(self) -> int:
        """Return the most bytes that the payloads can add to a Raft record. A larger upload is a file."""
        sizes = [len(content) for _, content in self._uploaded.values() if isinstance(content, memoryview)]
        sizes += map(len, self._request.totals.values())
        sizes += [max(map(len, self._readings.values()), default=0)] * len(self._request.totals)
        return sum(size for size in sizes if size <= limits.MAX_INLINE_TOTALS_BYTES)

    def require_totals(self, charges: Mapping[str, Charge]) -> None:
        """Only an admitted query needs its totals, so a request without them gets every refusal."""
        request = self._request
        uploaded_sizes = request.upload.sizes_bytes if request.upload else {}
        for query, charge in charges.items():
            require_totals_size(query, charge, uploaded_sizes.get(query, len(request.totals[query])))
        needed = {query: charge for query, charge in charges.items() if query in uploaded_sizes}
        uploaded = {query: draw.charge for query, (draw, _) in self._uploaded.items()}
        if not self.select_unbuilt(needed).items() <= uploaded.items():
            raise MissingTotalsError(needed)

    def select_unbuilt(self, charges: Mapping[str, Charge]) -> dict[str, Charge]:
        built = {query: draw.charge for query, (draw, _) in self._payloads.items()}
        return {query: charge for query, charge in charges.items() if built.get(query) != charge}

    def get_payload(self, query: str) -> bytes | PayloadFile:
        return self._payloads[query][1]

    def build_replay_record(self, ledger: SiteLedger, query: str) -> bytes:
        """Return the encrypted record of the payload of `query`. It is empty without a replay key."""
        if ledger.replay_key is None:
            return b""
        reading = self._readings.get(decode_plan(ledger.plan or b"").get_query(query).table or "", b"")
        return encrypt_record(ReplayRecord(self._payloads[query][0].seed, reading), ledger.replay_key)

    async def build_payloads(self, ledger: SiteLedger, charges: Mapping[str, Charge]) -> None:
        """Build all of them or none. A failure leaves files that no entry names, which are never sent."""
        file_queries = [query for query, charge in charges.items() if is_stored_as_file(ledger, charge)]
        upload = self._request.upload
        draws = {
            query: self._uploaded[query][0]
            if upload and query in upload.sizes_bytes
            else create_draw(charge, self._sampler)
            for query, charge in charges.items()
        }
        contents = await self._add_noise(draws)
        files = await self._store_files({query: contents.pop(query) for query in file_queries})
        if files:
            await self._log.replicate_files(list(files.values()))
        for query, draw in draws.items():
            self._payloads[query] = draw, files.get(query) or bytes(cast(memoryview, contents[query]))

    def release_files(self) -> None:
        """Let the files be deleted, unless an entry names them."""
        self._file_holds.close()

    async def _add_noise(self, draws: Mapping[str, Draw]) -> dict[str, memoryview | PayloadFile]:
        totals, upload = self._request.totals, self._request.upload
        uploaded = {
            query: self._uploaded[query][1] for query in draws if upload and query in upload.sizes_bytes
        }
        inline_charges = {query: draw.charge for query, draw in draws.items() if query not in uploaded}

        def noise_inline_totals() -> dict[str, memoryview]:
            unseeded = {query: charge for query, charge in inline_charges.items() if not draws[query].seed}
            shapes = [(charge.value_count, charge.grid_sigma) for charge in unseeded.values()]
            samplers = {query: draw.sampler for query, draw in draws.items()}
            samplers |= dict.fromkeys(unseeded, batch_opendp_calls(self._sampler, shapes))
            return {
                query: memoryview(
                    add_noise(samplers[query], totals[query], charge.grid_sigma, charge.encoding)
                )
                for query, charge in inline_charges.items()
            }

        if sum(charge.value_count for charge in inline_charges.values()) <= _MAX_INLINE_VALUE_COUNT:
            return {**uploaded, **noise_inline_totals()}
        return {**uploaded, **await self._log.environment.run_in_worker(noise_inline_totals)}

    async def _store_files(self, contents: dict[str, memoryview | PayloadFile]) -> dict[str, PayloadFile]:
        for query in contents:
            self._uploaded.pop(query, None)
        return await store_files(self._log, contents, self._file_holds)
