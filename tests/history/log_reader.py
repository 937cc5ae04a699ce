"""Reads a site's final logs over the documented endpoints, with the credentials in its auditor.toml."""

import base64
import contextlib
import hashlib
import http.client
import os
import ssl
import time
import tomllib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.history.events import (
    CheckpointRead,
    Dependencies,
    FinalLineage,
    FinalLog,
    LineageItem,
    decode_body,
    encode_body,
)
from tests.history.formats import parse_checkpoint, parse_statement
from tests.history.recorder import Recorder
from tests.history.schema import CHUNK_SIZE_BYTES, Enrolment, Roster

CONTENT_TYPE = "application/msgpack"
REQUEST_TIMEOUT_SECONDS = 10
RETRY_INTERVAL_SECONDS = 0.1
REQUEST_ERRORS = (OSError, http.client.HTTPException)

Leaves = list[tuple[bytes, bytes]]


def record_final_state(recorder: Recorder, auditor_file: Path, timeout_seconds: float = 60) -> None:
    """Wait until the site's committed log is delivered, then record it, its mirror and its lineage.

    Call this once for each site, after the last release and merge. It submits nothing, so the gate must
    finish by itself. After `timeout_seconds` it records what there is, and the checker reports the rest.
    """
    reader = _LogReader(auditor_file, timeout_seconds)
    recorder.record_trust(reader.site, reader.trust_file)
    ledger, heads = reader.wait_for_delivery()
    gate_leaves = {}
    for head in heads:
        size = parse_checkpoint(head["checkpoint"].decode()).size if head["checkpoint"] else 0
        gate_leaves[head["generation"]] = reader.read_gate_leaves(head["generation"], size)
    entries = (msgspec.json.decode(entry) for leaves in gate_leaves.values() for entry, _ in leaves)
    lost = {(entry["generation"], entry["index"]) for entry in entries if entry["type"] == "payload-lost"}
    for head in heads:
        generation, checkpoint = head["generation"], head["checkpoint"]
        logs = {"gate": (checkpoint, gate_leaves[generation])}
        logs["mirror"] = reader.read_mirror(ledger["roster_notes"], generation, head["delivered_size"])
        for source, (note, leaves) in logs.items():
            encoded_leaves = [(encode_body(entry), encode_body(payload)) for entry, payload in leaves]
            files = reader.read_gate_files(generation, leaves, lost) if source == "gate" else {}
            recorder.write_event(
                FinalLog(reader.site, source, generation, note and note.decode(), encoded_leaves, files)
            )
    for source, checkpoint in reader.read_other_checkpoints(ledger["roster_notes"]).items():
        recorder.write_event(CheckpointRead(reader.site, source, checkpoint.decode()))
    lineage = reader.read_lineage(ledger["roster_notes"])
    recorder.write_event(lineage)
    recorder.write_event(reader.list_dependencies(ledger["roster_notes"], lineage))


def read_journals(auditor_file: Path, timeout_seconds: float = 60) -> list[Any]:
    """Return the send journal records of every gate replica."""
    return _LogReader(auditor_file, timeout_seconds).read_journals()


def read_gate_payload(auditor_file: Path, index: int, timeout_seconds: float = 60) -> bytes:
    """Return the gate's payload file of entry `index` in generation 0."""
    reader, skipped = _LogReader(auditor_file, timeout_seconds), {(0, each) for each in range(index)}
    return decode_body(reader.read_gate_files(0, reader.read_gate_leaves(0, index + 1), skipped)[index])


def read_payload_copies(auditor_file: Path, index: int, timeout_seconds: float = 60) -> tuple[bytes, bytes]:
    """Return the gate's and the shard's payload file of entry `index` in generation 0."""
    payload = read_gate_payload(auditor_file, index, timeout_seconds)
    return payload, _LogReader(auditor_file, timeout_seconds).read_mirror_file(0, index, len(payload))


def read_replay_inputs(auditor_file: Path, timeout_seconds: float = 60) -> tuple[Leaves, list[bytes]]:
    """Return the leaves of generation 0, and the encrypted replay record of each, which may be empty."""
    reader = _LogReader(auditor_file, timeout_seconds)
    size = parse_checkpoint(reader.wait_for_delivery()[1][0]["checkpoint"].decode()).size
    return reader.read_gate_leaves(0, size), reader.read_replay_records(0, size)


class _LogReader:
    def __init__(self, auditor_file: Path, timeout_seconds: float) -> None:
        self._config = config = tomllib.loads(auditor_file.read_text())
        self._timeout_seconds = timeout_seconds
        directory, tls = auditor_file.parent, config["tls"]
        self.site: str = config["site"]
        self.trust_file = directory / config["trust_file"]
        self._gate_context = ssl.create_default_context(cafile=directory / tls["ca_file"])
        self._gate_context.load_cert_chain(directory / tls["certificate_file"], directory / tls["key_file"])
        self._outside_context = ssl.create_default_context(cafile=directory / config["outbound"]["ca_file"])
        _, _, name, key_id, encoded_key = (directory / config["key_file"]).read_text().strip().split("+", 4)
        self._key = Ed25519PrivateKey.from_private_bytes(base64.b64decode(encoded_key)[1:])
        public_key = base64.b64encode(b"\1" + self._key.public_key().public_bytes_raw()).decode()
        self._signer = base64.b64encode(f"{name}+{key_id}+{public_key}".encode()).decode()

    def wait_for_delivery(self) -> tuple[dict[str, Any], list[dict[str, Any]]]:
        """Return the committed ledger and the heads. Raise TimeoutError if a charge stays unwitnessed."""
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            ledger = self._call_gate("/v1/policy", {})["ledger"]
            heads = self._call_gate("/v1/head", {"is_linearizable": True})["heads"]
            sizes = [parse_checkpoint(h["checkpoint"].decode()).size if h["checkpoint"] else 0 for h in heads]
            committed_size = ledger["frontier"]["size"]
            is_witnessed, is_expired = sizes[-1] >= committed_size, time.monotonic() > deadline
            if is_witnessed and (is_expired or sizes == [head["delivered_size"] for head in heads]):
                return ledger, heads
            if is_expired:
                raise TimeoutError(f"{self.site} has {committed_size} entries, but {sizes[-1]} are witnessed")
            time.sleep(RETRY_INTERVAL_SECONDS)

    def read_gate_leaves(self, generation: int, size: int) -> Leaves:
        leaves: Leaves = []
        while len(leaves) < size:
            request = {"generation": generation, "start": len(leaves), "end": size}
            leaves += self._call_gate("/v1/leaves", request, lambda reply: reply["leaves"])["leaves"]
        return leaves

    def read_gate_files(self, generation: int, leaves: Leaves, lost: set[tuple[int, int]]) -> dict[int, str]:
        files = {}
        for index, (entry, _) in enumerate(leaves):
            if (file := msgspec.json.decode(entry).get("file")) and (generation, index) not in lost:
                position = {"generation": generation, "index": index}
                requests = (position | each for each in _list_ranges(file["size_bytes"]))
                files[index] = encode_body(
                    b"".join(self._call_gate("/v1/release-chunks", each)["data"] for each in requests)
                )
        return files

    def read_replay_records(self, generation: int, size: int) -> list[bytes]:
        records = []
        for start in range(0, size, 128):
            request = {"generation": generation, "indexes": list(range(size)[start : start + 128])}
            records += self._call_gate("/v1/replay-records", request)["records"]
        return records

    def read_journals(self) -> list[Any]:
        records = []
        for url in self._config["gate_urls"]:
            offset = 0
            while (page := self._call_group([url], "/v1/journal", {"offset": offset}, None))["records"]:
                records, offset = records + page["records"], page["next_offset"]
        return records

    def read_mirror(self, roster_notes: list[str], generation: int, size: int) -> tuple[bytes | None, Leaves]:
        """Read the whole mirror. One that has lost some of its `size` delivered entries may be refilled."""
        roster = parse_statement(roster_notes[-1], "roster", Roster, None)
        mirror = parse_statement(roster.enrolment, "enrolment", Enrolment, None).mirror
        assert mirror is not None
        deadline = time.monotonic() + self._timeout_seconds
        checkpoint, leaves = None, []
        while True:
            request = {"roster_notes": roster_notes, "generation": generation, "start": len(leaves)}
            page = self._call_group(mirror.urls, "/v1/mirror", request, mirror.shard)
            if page["leaves"]:
                checkpoint, leaves = page["checkpoint"], leaves + page["leaves"]
            elif len(leaves) >= size or time.monotonic() > deadline:
                return checkpoint, leaves
            else:
                time.sleep(RETRY_INTERVAL_SECONDS)

    def read_mirror_file(self, generation: int, index: int, size_bytes: int) -> bytes:
        roster_notes = self._call_gate("/v1/policy", {})["ledger"]["roster_notes"]
        roster = parse_statement(roster_notes[-1], "roster", Roster, None)
        mirror = parse_statement(roster.enrolment, "enrolment", Enrolment, None).mirror
        assert mirror is not None
        request = {"roster_notes": roster_notes, "generation": generation, "index": index, "file_index": 0}
        read_range = partial(self._call_group, mirror.urls, "/v1/mirror-chunks", audience=mirror.shard)
        with ThreadPoolExecutor(8) as executor:
            replies = executor.map(read_range, (request | each for each in _list_ranges(size_bytes)))
        return b"".join(reply["data"] for reply in replies)

    def read_other_checkpoints(self, roster_notes: list[str]) -> dict[str, bytes]:
        """Return the checkpoint of each replica and witness that answers, by URL."""
        roster = parse_statement(roster_notes[-1], "roster", Roster, None)
        origin_digest = hashlib.sha256(roster.log_key.partition("+")[0].encode()).hexdigest()
        sources = [(url, "/checkpoint", self._gate_context) for url in self._config["gate_urls"]]
        sources += [(w.url, f"/{origin_digest}/checkpoint", self._outside_context) for w in roster.witnesses]
        checkpoints = {}
        for url, path, context in sources:
            with contextlib.suppress(*REQUEST_ERRORS):
                checkpoints[url] = _send_request(url, context, "GET", path, None, {})
        return checkpoints

    def read_lineage(self, roster_notes: list[str]) -> FinalLineage:
        origin = tomllib.loads(self.trust_file.read_text())["model_log"]["origin"]
        urls = self._config["model_log_urls"]
        head = self._call_group(urls, "/v1/model-head", {"origin": origin, "is_linearizable": True}, origin)
        checkpoint, items = head["checkpoint"].decode(), []
        while len(items) < (size := parse_checkpoint(checkpoint).size):
            request = {"roster_notes": roster_notes, "start": len(items), "end": size}
            items += self._call_group(urls, "/v1/lineage", request, origin, lambda page: page["items"])[
                "items"
            ]
        return FinalLineage(self.site, checkpoint, msgspec.convert(items, list[LineageItem]))

    def list_dependencies(self, roster_notes: list[str], lineage: FinalLineage) -> Dependencies:
        """List the groups of every roster of the site. A mandatory witness is a group by itself."""
        epochs_by_group: dict[tuple[str, ...], list[int]] = {}
        for note in roster_notes:
            roster = parse_statement(note, "roster", Roster, None)
            mirror = parse_statement(roster.enrolment, "enrolment", Enrolment, None).mirror
            assert mirror is not None
            groups = {tuple(mirror.urls), tuple(w.url for w in roster.witnesses if not w.is_mandatory)}
            groups |= {(witness.url,) for witness in roster.witnesses if witness.is_mandatory}
            for group in (tuple(self._config["gate_urls"]), *sorted(groups)):
                epochs_by_group.setdefault(group, []).append(roster.epoch)
        roster = parse_statement(
            msgspec.json.decode(lineage.items[0].entry)["roster"], "roster", Roster, None
        )
        return Dependencies(
            self.site,
            release_groups=list(map(list, epochs_by_group)),
            release_group_epochs=list(epochs_by_group.values()),
            audit_groups=[self._config["model_log_urls"], [witness.url for witness in roster.witnesses]],
        )

    def _call_gate(self, path: str, request: object, accept: Callable[[Any], object] = bool) -> Any:
        return self._call_group(self._config["gate_urls"], path, request, None, accept)

    def _call_group(
        self,
        urls: Sequence[str],
        path: str,
        request: object,
        audience: str | None,
        accept: Callable[[Any], object] = bool,
    ) -> Any:
        """Return the first reply that `accept` accepts. With an `audience`, the request is signed."""
        body = msgspec.msgpack.encode(request)
        headers = {"content-type": CONTENT_TYPE} | (
            self._sign_request(audience, path, body) if audience else {}
        )
        context = self._outside_context if audience else self._gate_context
        deadline = time.monotonic() + self._timeout_seconds
        errors = {}
        while time.monotonic() < deadline:
            for url in urls:
                try:
                    reply = msgspec.msgpack.decode(_send_request(url, context, "POST", path, body, headers))
                except REQUEST_ERRORS as error:
                    errors[url] = str(error)
                    continue
                if accept(reply):
                    return reply
            time.sleep(RETRY_INTERVAL_SECONDS)
        raise TimeoutError(f"{path} for {self.site} did not succeed in {self._timeout_seconds} s: {errors}")

    def _sign_request(self, audience: str, path: str, body: bytes) -> dict[str, str]:
        nonce = os.urandom(16).hex()
        fields = [field.encode() for field in (audience, path, self._signer, nonce, CONTENT_TYPE)]
        prefix = b"".join(len(field).to_bytes(4) + field for field in fields)
        digest = hashlib.sha256(prefix + hashlib.sha256(body).digest()).digest()
        signature = base64.b64encode(self._key.sign(b"\0egressgate/request/v1\0" + digest)).decode()
        return {
            "egressgate-signer": self._signer,
            "egressgate-nonce": nonce,
            "egressgate-signature": f"v1 {signature}",
        }


def _list_ranges(size_bytes: int) -> list[dict[str, int]]:
    chunk_count = -(-size_bytes // CHUNK_SIZE_BYTES)
    return [{"start": start, "end": min(start + 4, chunk_count)} for start in range(0, chunk_count, 4)]


def _send_request(
    url: str, context: ssl.SSLContext, method: str, path: str, body: bytes | None, headers: dict[str, str]
) -> bytes:
    address = urlsplit(url).netloc
    connection = http.client.HTTPSConnection(address, timeout=REQUEST_TIMEOUT_SECONDS, context=context)
    with contextlib.closing(connection):
        connection.request(method, urlsplit(url).path + path, body, headers)
        response = connection.getresponse()
        reply = response.read()
    if response.status != 200:
        raise http.client.HTTPException(f"HTTP status {response.status}: {reply[:300]!r}")
    return reply
