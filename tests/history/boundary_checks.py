"""Checks every request that left a site: the final log must determine each of its bytes.

The exceptions are nonces, signatures, cosignature times, and the sizes at which the log was sent.
"""

import base64
import json
import math
import re
import zlib

import msgspec

from tests.history import schema
from tests.history.chunk_checks import ChunkChecker
from tests.history.erasure_checks import check_erasure_request, is_logged_leaf
from tests.history.events import Exchange, decode_body, inflate_body
from tests.history.formats import (
    Checkpoint,
    compute_digest,
    compute_proof_root,
    decode_canonical,
    hash_leaf,
    parse_checkpoint,
    parse_note,
    parse_statement,
)
from tests.history.site_history import SiteHistory
from tests.history.violations import Kind

ADD_CHECKPOINT_PATTERN = re.compile(r"old (0|[1-9][0-9]*)\n((?:[A-Za-z0-9+/]{43}=\n)*)\n(.*)", re.DOTALL)
HEADER_PATTERNS = {
    "host": re.compile(r"[a-z0-9.-]+:[0-9]+"),
    "content-length": re.compile(r"0|[1-9][0-9]*"),
    "content-type": re.compile(r"application/(msgpack|octet-stream)|text/plain(; charset=utf-8)?"),
    "content-encoding": re.compile(r"deflate"),
    "connection": re.compile(r"egressgate-duplex"),
    "egressgate-heartbeats": re.compile(r"1"),
    "egressgate-roster-epoch": re.compile(r"[0-9]{1,5}"),
    "egressgate-signer": re.compile(r"[A-Za-z0-9+/]+=*"),
    "egressgate-nonce": re.compile(r"[0-9a-f]{32}"),
    "egressgate-signature": re.compile(r"v1 [A-Za-z0-9+/]{86}=="),
    "egressgate-chunk-signature": re.compile(r"v1 [A-Za-z0-9+/]{86}=="),
}


def check_exchanges(history: SiteHistory) -> None:
    # When each (generation, index) first left the site.
    sent_at: dict[tuple[int, int], float] = {}
    chunk_checker = ChunkChecker(history)
    for exchange in history.list_events(Exchange):
        subject = (
            f"{exchange.path[:100]} from {exchange.sender} to {exchange.peer} at {exchange.invoked_at:.3f}"
        )
        with history.violations.catch_invalid_data(Kind.OPEN_SCHEMA, subject):
            _check_headers(history, exchange)
            if (exchange.peer_role, exchange.path) == ("witness", "/add-checkpoint"):
                _check_add_checkpoint(history, exchange, subject)
                continue
            request = _decode_request(history, exchange)
            check_erasure_request(history, exchange, request, subject)
            if isinstance(request, schema.DeliverRequest):
                _check_delivery(history, request, subject)
                for index in range(request.start, request.start + len(request.leaves)):
                    position = request.generation, index
                    sent_at[position] = min(exchange.invoked_at, sent_at.get(position, math.inf))
            if isinstance(request, schema.AddErasureProofRequest):
                _check_erasure_proof(history, request, subject)
            if isinstance(request, schema.ChunkRequest):
                chunk_checker.check_request(exchange, request, subject)
            if exchange.status == 200 and exchange.path in ("/v1/deliver", "/v1/mirror-head"):
                _check_receipt(history, exchange, subject)
                chunk_checker.add_head(exchange, request.generation)
    chunk_checker.check_order()
    for key, release in history.releases.items():
        time = sent_at.get((release.generation, release.index))
        if time is None:
            continue
        history.sent_at[key] = time
        history.check_admission(key, time, "a delivery")
        if history.is_before(history.delivered_at.get(key, math.inf), time):
            history.violations.add(Kind.UNDELIVERED, f"{key} was reported as delivered before it was sent")


def _check_headers(history: SiteHistory, exchange: Exchange) -> None:
    headers = dict(exchange.headers)
    if exchange.method != "POST" or len(headers) != len(exchange.headers):
        raise ValueError(f"method {exchange.method} is not POST, or a header is repeated")
    for name, value in exchange.headers:
        if name not in HEADER_PATTERNS or not HEADER_PATTERNS[name].fullmatch(value):
            raise ValueError(f"header {name}: {value[:200]} is not documented")
    if "content-encoding" in headers and exchange.path != "/v1/deliver":
        raise ValueError("only a delivery may have a content-encoding")
    if "egressgate-chunk-signature" in headers and exchange.path != "/v1/deliver-chunks":
        raise ValueError("only a delivery of chunks may have an egressgate-chunk-signature")
    if "egressgate-signer" in headers:
        signer = base64.b64decode(headers["egressgate-signer"]).decode()
        if not any(signer in roster.list_checkpoint_keys() for roster in history.logs[-1].rosters):
            raise ValueError(f"signer {signer[:200]!r} is in no roster")


def _decode_request(history: SiteHistory, exchange: Exchange) -> object:
    request_type = schema.REQUEST_TYPES.get((exchange.peer_role, exchange.path))
    if request_type is None:
        raise ValueError(f"the protocol has no such route to a peer of role {exchange.peer_role}")
    body = inflate_body(exchange.headers, wire_body := decode_body(exchange.body))
    # Many streams inflate to the same bytes, so the choice among them could carry data.
    if wire_body != body and wire_body != zlib.compress(body):
        raise ValueError("the body is not zlib's default compression of its content")
    request = msgspec.msgpack.decode(body, type=request_type)
    if len(msgspec.msgpack.encode(request)) != len(body):
        raise ValueError("the body is longer than its fields, so one of them is repeated or padded")
    if isinstance(request, schema.ReportRequest):
        history.find_log(request.origin)
    if isinstance(request, schema.AddRosterRequest):
        _check_roster_suffix(request, history.logs[-1].roster_notes)
    if isinstance(request, schema.GenerationRequest) and request.generation >= len(history.logs):
        raise ValueError(f"the site has no generation {request.generation}")
    return request


def _parse_sent_checkpoint(history: SiteHistory, text: str) -> Checkpoint:
    checkpoint = parse_checkpoint(text)
    if history.find_log(checkpoint.origin).has_foreign_signature(checkpoint):
        raise ValueError("the checkpoint has a signature line that no roster key verifies")
    return checkpoint


def _check_add_checkpoint(history: SiteHistory, exchange: Exchange, subject: str) -> None:
    match = ADD_CHECKPOINT_PATTERN.fullmatch(decode_body(exchange.body).decode())
    if match is None:
        raise ValueError("the body is not a C2SP add-checkpoint request")
    checkpoint = _parse_sent_checkpoint(history, match[3])
    log, old_size = history.find_log(checkpoint.origin), int(match[1])
    if not log.has_replica_majority(checkpoint):
        history.violations.add(Kind.SENT_WITHOUT_QUORUM, f"{subject} lacks a replica majority's cosignatures")
    if history.check_checkpoint(checkpoint, subject):
        proof = [base64.b64decode(line) for line in match[2].split()]
        if old_size > checkpoint.size or proof != log.tree.compute_consistency_proof(
            old_size, checkpoint.size
        ):
            raise ValueError(f"its hashes are not the consistency proof from {old_size} to {checkpoint.size}")


def _check_delivery(history: SiteHistory, request: schema.DeliverRequest, subject: str) -> None:
    log = history.logs[request.generation]
    checkpoint = _parse_sent_checkpoint(history, request.checkpoint.decode())
    history.check_checkpoint(checkpoint, subject)
    is_covered = (checkpoint.origin, checkpoint.size) == (log.origin, request.start + len(request.leaves))
    if not is_covered or not log.is_witnessed(checkpoint):
        history.violations.add(Kind.UNLOGGED, f"no witnessed checkpoint covers the leaves of {subject}")
    for index, leaf in enumerate(request.leaves, request.start):
        if is_logged_leaf(history, request.generation, index, leaf):
            continue
        entry = decode_canonical(leaf[0], schema.SiteEntry)
        if isinstance(entry, schema.ReleaseEntry) and entry.key in history.releases:
            history.violations.add(Kind.RENOISED, f"{subject} has a second version of {entry.key}")
        elif not history.is_declared_lost(request.generation, index):
            history.violations.add(Kind.UNLOGGED, f"leaf {index} of {subject} is not in the final log")


def _check_erasure_proof(history: SiteHistory, request: schema.AddErasureProofRequest, subject: str) -> None:
    log = history.logs[request.generation]
    checkpoint = _parse_sent_checkpoint(history, request.checkpoint.decode())
    if checkpoint.origin != log.origin or not log.is_witnessed(checkpoint):
        history.violations.add(Kind.UNLOGGED, f"no witnessed checkpoint covers the entries of {subject}")
    if not history.check_checkpoint(checkpoint, subject):
        return
    indexes = [index for index, _, _ in request.entries]
    if not indexes or indexes[0] not in log.erasures:
        raise ValueError("it is not an erase or set-retention command of the log")
    start = next(index for index, (entry, _) in enumerate(log.leaves) if json.loads(entry)["time"])
    if indexes[1:] != ([start - 1, start] if indexes[0] < start else []):
        raise ValueError(f"entries {indexes[1:]} do not date the command")
    for index, entry, proof in request.entries:
        if compute_proof_root(hash_leaf(entry), index, checkpoint.size, proof) != checkpoint.root:
            raise ValueError(f"its hashes are not the inclusion proof of entry {index}")


def _check_receipt(history: SiteHistory, exchange: Exchange, subject: str) -> None:
    reply = msgspec.msgpack.decode(decode_body(exchange.response_body), type=schema.MirrorHeadReply)
    if reply.receipt is not None:
        receipt = parse_statement(reply.receipt, "receipt", schema.Receipt, None)
        root = bytes.fromhex(receipt.root)
        history.check_tree_head(receipt.origin, receipt.size, root, f"the receipt for {subject}")


def _check_roster_suffix(request: schema.AddRosterRequest, log_notes: list[str]) -> None:
    start = request.roster_base.epoch + 1 if request.roster_base else 0
    if start > len(log_notes) or request.roster_notes != log_notes[start : start + len(request.roster_notes)]:
        raise ValueError("roster_notes is not a prefix of the log's roster chain after roster_base")
    if request.roster_base is not None:
        enrolment_note = parse_statement(log_notes[0], "roster", schema.Roster, None).enrolment
        origin = parse_statement(enrolment_note, "enrolment", schema.Enrolment, None).origin
        sha256 = compute_digest(parse_note(log_notes[start - 1]).text.encode())
        if (request.roster_base.origin, request.roster_base.sha256) != (origin, sha256):
            raise ValueError("roster_base is not a link of the log's roster chain")
