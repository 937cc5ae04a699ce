"""Version 0.5.0 requires one signature in each stored service proposal."""

import json
import zlib
from pathlib import Path

import msgspec

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.proposal_archive import ProposalArchive
from egressgate.modellog.proposals import decode_page, encode_page
from egressgate.tlog.note import parse_note
from egressgate.transport.config import load_config
from tests.integration.test_leak_responses import cluster, rotate_vendor_key  # noqa: F401
from tests.integration.test_proposals import add_shard, propose_services
from tests.support.cluster import SITE
from tests.support.machines import MachineCluster


def test_second_signature_is_stored_outside_the_note(
    cluster: MachineCluster,  # noqa: F811
    tmp_path: Path,
) -> None:
    add_shard(cluster)
    rotate_vendor_key(cluster)
    propose_services(cluster, "--site", SITE, "--shard", "shard-1")
    note = ProposalArchive(load_config(cluster.operator_config, OperatorConfig)).read_page(0)[0].note
    page_file, value = tmp_path / "vendor/registry/proposals/services-0.json", encode_page({0: note})
    archived_note = json.loads(page_file.read_bytes())["proposals"]["0"]["note"]
    assert [len(parse_note(each.encode()).signatures) for each in (note, archived_note)] == [2, 1]
    assert msgspec.msgpack.decode(zlib.decompress(value)) == {0: archived_note}
    assert decode_page(value) == {0: note}
    assert decode_page(zlib.compress(msgspec.msgpack.encode({0: archived_note}))) == {0: archived_note}
