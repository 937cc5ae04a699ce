"""The model log and a site each reject a version that could use a release twice or hide its use."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from egressgate.errors import UpgradeNeededError, VerificationError
from egressgate.ledger.canonical import compute_digest, encode_canonical
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.manifest import Manifest, decode_manifest
from egressgate.lineage.model_ledger import (
    ModelLedger,
    UsageTree,
    build_version_leaf,
    decode_version_payload,
    verify_usage,
)
from egressgate.lineage.recipe import ManifestRecipe
from egressgate.lineage.site_lineage import LineageItem, SiteLineage
from egressgate.lineage.usage import Exclusion, UsageRange
from egressgate.lineage.version_payload import SiteUsage, VersionPayload
from egressgate.tlog.merkle import Frontier, hash_leaf
from tests.support.site_log import SiteLogBuilder

MODEL_LOG = SiteLogBuilder("model-log")
SEED = bytes(32)


def build_usage(start, end, exclusions=(), slot=0, origin="first", branch=b"") -> SiteUsage:
    frontier = Frontier()
    for index in range(end):
        frontier.append(hash_leaf(branch + bytes([index])))
    excluded = tuple(Exclusion(index, "stale") for index in exclusions)
    usage_range = UsageRange(start=start, end=end, root=frontier.compute_root().hex(), exclusions=excluded)
    return SiteUsage(slot=slot, site=origin, origin=origin, ranges=(usage_range,), frontiers=(frontier,))


def build_version(number, sites, model=b"model", **changes) -> tuple[Leaf, LineageItem]:
    """Return the version as the model log receives it, and as the site at slot 0 does."""
    tree = UsageTree(number, SEED, sites)
    manifest = Manifest(
        version=number,
        label=f"week-{number}",
        kind="merge",
        parent_version=number - 1,
        recipe=ManifestRecipe(),
        model_sha256=compute_digest(model),
        statistics_sha256=compute_digest(b""),
        usage_size=tree.size,
        usage_root=tree.root,
    )
    encoded = encode_canonical(replace(manifest, **changes))
    payload = VersionPayload(manifest=encoded, model=model, salt_seed=SEED, sites=tuple(sites))
    leaf = build_version_leaf(msgspec.msgpack.encode(payload), 1)
    return leaf, LineageItem(entry=leaf.entry, manifest=encoded, **tree.prove_record(0)._asdict())


def build_states() -> tuple[ModelLedger, SiteLineage]:
    """Return both views after a first version that used the leaves [0, 5)."""
    ledger = ModelLedger()
    lineage = SiteLineage(model_log=MODEL_LOG.ledger.chain.anchor, site_origin="first", slot=0)
    genesis = MODEL_LOG.leaves[0]
    for leaf, item in [(genesis, LineageItem(entry=genesis.entry)), build_version(1, [build_usage(0, 5)])]:
        ledger.apply_leaf(leaf)
        lineage.apply_item(item)
    return ledger, lineage


def admit_second_version(ledger: ModelLedger, leaf: Leaf) -> None:
    """Run the leader's checks after the first version of `build_states`."""
    payload = decode_version_payload(leaf.payload)
    verify_usage(decode_manifest(payload.manifest), payload, [build_usage(0, 5)])
    ledger.apply_leaf(leaf)


NEXT = [build_usage(5, 9)]
UNCHANGED = [build_usage(5, 5)]
INVALID_VERSIONS = {
    "release-used-twice": build_version(2, [build_usage(4, 9)]),
    "release-skipped": build_version(2, [build_usage(6, 9)]),
    "cursor-goes-back": build_version(2, [build_usage(5, 3)]),
    "empty-range-with-another-root": build_version(2, [build_usage(5, 5, branch=b"fork")]),
    "generation-omitted": build_version(2, [SiteUsage(slot=0, site="first", origin="first")]),
    "site-omitted": build_version(2, []),
    "slot-moved": build_version(2, [build_usage(0, 9, slot=1)]),
    "slot-reassigned": build_version(2, [build_usage(5, 9, origin="second")]),
    "exclusion-outside-range": build_version(2, [build_usage(5, 9, [9])]),
    "exclusion-repeated": build_version(2, [build_usage(5, 9, [6, 6])]),
    "version-repeated": build_version(1, NEXT, label="again"),
    "version-skipped": build_version(3, NEXT),
    "merge-on-another-parent": build_version(2, NEXT, parent_version=0),
    "merge-without-recipe": build_version(2, NEXT, recipe=None),
    "revert-to-another-model": build_version(2, UNCHANGED, b"other", kind="revert", recipe=None),
    "revert-that-uses-releases": build_version(2, NEXT, kind="revert", recipe=None),
    "wrong-usage-root": build_version(2, NEXT, usage_root=compute_digest(b"")),
}


def test_valid_version_is_accepted_by_both():
    ledger, lineage = build_states()
    leaf, item = build_version(2, [build_usage(5, 9, [5, 8])])
    admit_second_version(ledger, leaf)
    assert lineage.apply_item(item).ranges == build_usage(5, 9, [5, 8]).ranges
    assert lineage.build_checkpoint() == ledger.build_checkpoint()


@pytest.mark.parametrize("name", INVALID_VERSIONS)
def test_invalid_version_is_rejected_by_both_and_changes_nothing(name):
    ledger, lineage = build_states()
    leaf, item = INVALID_VERSIONS[name]
    with pytest.raises(VerificationError):
        admit_second_version(ledger, leaf)
    with pytest.raises(VerificationError):
        lineage.apply_item(item)
    assert (ledger, lineage) == build_states()


@pytest.mark.parametrize(
    ("check", "version"),
    [
        ("label", build_version(2, NEXT, label="week-1")),
        ("model-digest", build_version(2, NEXT, model_sha256=compute_digest(b""))),
        ("slot", build_version(2, [*NEXT, build_usage(0, 9, slot=1)])),
        ("usage-root", build_version(2, [replace(NEXT[0], frontiers=UNCHANGED[0].frontiers)])),
    ],
)
def test_model_log_checks_what_a_site_cannot_see(check, version):
    with pytest.raises(VerificationError) as error:
        admit_second_version(build_states()[0], version[0])
    assert error.value.check == check


@settings(derandomize=True, deadline=None)
@given(st.sampled_from(["manifest", "record", "proof"]), st.integers(0, 10**6))
def test_site_detects_any_flipped_bit(field, position):
    item = build_version(2, NEXT)[1]
    data = bytearray(b"".join(item.proof) if field == "proof" else getattr(item, field))
    data[position // 8 % len(data)] ^= 1 << position % 8
    hashes = tuple(bytes(data[start : start + 32]) for start in range(0, len(data), 32))
    with pytest.raises(VerificationError):
        build_states()[1].apply_item(replace(item, **{field: hashes if field == "proof" else bytes(data)}))


def test_withheld_record_is_not_taken_for_a_vacant_slot():
    lineage = SiteLineage(model_log=MODEL_LOG.ledger.chain.anchor, site_origin="first", slot=0)
    lineage.apply_item(LineageItem(entry=MODEL_LOG.leaves[0].entry))
    with pytest.raises(VerificationError, match="usage-proof"):
        lineage.apply_item(replace(build_version(1, [build_usage(0, 5)])[1], record=None, proof=()))


def test_usage_tree_hides_the_site_count():
    trees = [UsageTree(1, SEED, [build_usage(0, 1, slot=slot)]) for slot in (0, 255, 256, 339)]
    assert [tree.size for tree in trees] == [256, 256, 512, 512]
    assert (
        len({msgspec.json.decode(trees[0].prove_record(slot).record)["salt"] for slot in range(256)}) == 256
    )


def test_newer_formats_ask_for_an_upgrade():
    with pytest.raises(UpgradeNeededError):
        decode_manifest(b'{"format":2}')
    with pytest.raises(UpgradeNeededError):
        decode_version_payload(msgspec.msgpack.encode({"format": 99}))
