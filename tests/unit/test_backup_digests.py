"""A shard's backup judges a payload file by its chunk digests, as the shard does."""

import hashlib
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.admin.backup.contents import NodeContents
from egressgate.admin.backup.file_view import FileView
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES

PAYLOAD = bytes(range(256)) * (CHUNK_SIZE_BYTES // 100)
NAME = "payloads-0/first"


@pytest.mark.parametrize(
    "content",
    [PAYLOAD, PAYLOAD[:-1] + b"x", PAYLOAD[:-1], PAYLOAD + b"x"],
    ids=["intact", "damaged", "short", "long"],
)
def test_file_with_a_false_whole_digest_is_missing_only_if_its_chunks_differ(
    tmp_path: Path, content: bytes
) -> None:
    file = replace(describe_payload(PAYLOAD), sha256="0" * 64)
    contents = NodeContents(
        log_sizes={}, unerased_digests={NAME: file.sha256}, shard_files={NAME: file}, needed_names={NAME}
    )
    (path := tmp_path / "first").write_bytes(content)
    digest = hashlib.sha256(content).hexdigest()
    with path.open("rb") as source:
        contents.correct_digest(NAME, digest, FileView.from_file(source))
    assert contents.list_missing_files({NAME: digest}) == ([] if content == PAYLOAD else [NAME])
