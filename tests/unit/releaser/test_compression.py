"""A compressed file is read whole or refused."""

import bz2
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from tests.unit.releaser.outcomes import build_plan, compute_values

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=100))


@pytest.mark.parametrize("read_size_bytes", [1, 2**16])
def test_bzip2_member_may_be_empty_but_not_damaged(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, read_size_bytes: int
) -> None:
    monkeypatch.setattr("egressgate.releaser.sources.bzip2_stream._READ_SIZE_BYTES", read_size_bytes)
    start, member = bz2.compress(b"unit\na\n") + bz2.compress(b""), bz2.compress(b"b\n")
    (path := tmp_path / "a.csv.bz2").write_bytes(start + member)
    assert compute_values(PLAN, path) == {"rows": [2]}
    (tmp_path / "b.csv.bz2").write_bytes(start + member)
    with pytest.raises(InputError, match="same content"):
        compute_values(PLAN, tmp_path)
    for damaged_member in (member[:-1], member[:2], bytes(len(member))):
        path.write_bytes(start + damaged_member)
        with pytest.raises(InputError, match="unreadable csv file"):
            compute_values(PLAN, path)
