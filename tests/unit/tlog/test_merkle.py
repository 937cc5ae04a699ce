import random
from base64 import b64decode
from collections.abc import Callable

import pytest

from egressgate.errors import VerificationError
from egressgate.tlog import merkle
from egressgate.tlog.merkle import EMPTY_ROOT, Frontier, MemoryTree, hash_children, hash_leaf
from tests.unit.tlog.vectors import load_vectors

LEAF_HASHES = [hash_leaf(b"entry %d" % index) for index in range(70)]


def build_tree(leaf_hashes: list[bytes]) -> MemoryTree:
    tree = MemoryTree()
    for leaf_hash in leaf_hashes:
        tree.append(leaf_hash)
    return tree


def compute_reference_root(leaf_hashes: list[bytes]) -> bytes:
    """The recursive definition of RFC 6962, section 2.1."""
    if len(leaf_hashes) <= 1:
        return leaf_hashes[0] if leaf_hashes else EMPTY_ROOT
    split = 1 << ((len(leaf_hashes) - 1).bit_length() - 1)
    return hash_children(
        compute_reference_root(leaf_hashes[:split]), compute_reference_root(leaf_hashes[split:])
    )


def is_accepted(verify: Callable[..., None], *arguments: object) -> bool:
    try:
        verify(*arguments)
    except VerificationError:
        return False
    return True


def test_roots_and_subtrees_match_public_vectors() -> None:
    vectors = load_vectors("rfc6962_tree.json")
    tree = build_tree([hash_leaf(bytes.fromhex(leaf)) for leaf in vectors["leaves_hex"]])
    assert [tree.compute_root(size).hex() for size in range(9)] == vectors["roots_by_size_hex"]
    for level, hashes in enumerate(vectors["node_hashes_by_level_hex"]):
        assert [tree.read_subtree(level, index).hex() for index in range(len(hashes))] == hashes


def test_inclusion_verdicts_match_public_vectors() -> None:
    cases = load_vectors("inclusion.json")
    assert len(cases) == 98
    for case in cases:
        proof = [b64decode(item) for item in case["proof"] or []]
        arguments = (
            case["leafIdx"],
            case["treeSize"],
            b64decode(case["leafHash"]),
            proof,
            b64decode(case["root"]),
        )
        assert is_accepted(merkle.verify_inclusion, *arguments) != case["wantErr"], case["name"]


def test_consistency_verdicts_match_public_vectors() -> None:
    cases = load_vectors("consistency.json")
    assert len(cases) == 98
    for case in cases:
        proof = [b64decode(item) for item in case["proof"] or []]
        old_root, new_root = b64decode(case["root1"]), b64decode(case["root2"])
        # The vectors reject every old size of 0, but that is a witness's normal first request.
        extends_empty_tree = (case["size1"], old_root, proof) == (0, EMPTY_ROOT, []) and (
            case["size2"] > 0 or new_root == EMPTY_ROOT
        )
        accepted = is_accepted(
            merkle.verify_consistency, case["size1"], case["size2"], proof, old_root, new_root
        )
        assert accepted == (extends_empty_tree or not case["wantErr"]), case["name"]


def test_frontier_and_stored_subtrees_match_the_recursive_definition() -> None:
    tree, frontier = build_tree(LEAF_HASHES), Frontier()
    assert frontier.compute_root() == EMPTY_ROOT
    for index, leaf_hash in enumerate(LEAF_HASHES):
        previous = frontier.copy()
        for level, subtree_hash in enumerate(frontier.append(leaf_hash)):
            assert subtree_hash == compute_reference_root(LEAF_HASHES[index + 1 - (1 << level) : index + 1])
        expected_root = compute_reference_root(LEAF_HASHES[: index + 1])
        assert frontier.compute_root() == tree.compute_root(index + 1) == expected_root
        assert previous == merkle.read_frontier(index, tree.read_subtree)


def test_every_inclusion_proof_verifies_only_for_its_own_leaf_and_index() -> None:
    tree = build_tree(LEAF_HASHES)
    for size in range(1, tree.size + 1):
        root = tree.compute_root(size)
        for index in range(size):
            proof = merkle.build_inclusion_proof(index, size, tree.read_subtree)
            merkle.verify_inclusion(index, size, LEAF_HASHES[index], proof, root)
            assert not is_accepted(merkle.verify_inclusion, index ^ 1, size, LEAF_HASHES[index], proof, root)
            assert not is_accepted(merkle.verify_inclusion, index, size, hash_leaf(b"other"), proof, root)


def test_proofs_that_are_built_together_verify_for_any_order_of_indexes() -> None:
    tree, generator = build_tree(LEAF_HASHES), random.Random(1)
    for size in range(1, tree.size + 1):
        for indexes in (range(size), generator.choices(range(size), k=size)):
            proofs = merkle.build_inclusion_proofs(indexes, size, tree.read_subtree)
            assert proofs.keys() == set(indexes)
            for index, proof in proofs.items():
                merkle.verify_inclusion(index, size, LEAF_HASHES[index], proof, tree.compute_root(size))


def test_consistency_holds_exactly_for_prefixes_before_a_fork() -> None:
    fork_index = 21
    tree = build_tree(LEAF_HASHES)
    fork = build_tree([*LEAF_HASHES[:fork_index], hash_leaf(b"fork"), *LEAF_HASHES[fork_index + 1 :]])
    for new_size in range(tree.size + 1):
        for old_size in range(new_size + 1):
            proof = merkle.build_consistency_proof(old_size, new_size, tree.read_subtree)
            new_root = tree.compute_root(new_size)
            merkle.verify_consistency(old_size, new_size, proof, tree.compute_root(old_size), new_root)
            arguments = (old_size, new_size, proof, fork.compute_root(old_size), new_root)
            assert is_accepted(merkle.verify_consistency, *arguments) == (old_size <= fork_index)


@pytest.mark.parametrize(
    ("old_size", "new_size", "proof", "old_root", "new_root"),
    [
        (0, 1, [EMPTY_ROOT], EMPTY_ROOT, LEAF_HASHES[0]),
        (0, 1, [], LEAF_HASHES[0], LEAF_HASHES[0]),
        (0, 0, [], EMPTY_ROOT, LEAF_HASHES[0]),
        (2, 1, [], LEAF_HASHES[0], LEAF_HASHES[0]),
    ],
)
def test_invalid_trivial_consistency_is_rejected(
    old_size: int, new_size: int, proof: list[bytes], old_root: bytes, new_root: bytes
) -> None:
    assert not is_accepted(merkle.verify_consistency, old_size, new_size, proof, old_root, new_root)


def test_proofs_outside_the_tree_are_not_built() -> None:
    read = build_tree(LEAF_HASHES).read_subtree
    with pytest.raises(ValueError, match="outside"):
        merkle.build_inclusion_proof(5, 5, read)
    with pytest.raises(ValueError, match="old_size"):
        merkle.build_consistency_proof(6, 5, read)


def test_extending_a_frontier_equals_appending_each_leaf():
    entries = [bytes([index]) for index in range(40)]
    frontiers = [Frontier()]
    for entry in entries:
        frontiers.append(frontiers[-1].copy())
        frontiers[-1].append(hash_leaf(entry))
    for start, frontier in enumerate(frontiers):
        for end in range(start, len(frontiers)):
            extended = frontier.copy()
            extended.extend_entries(entries[start:end])
            assert extended == frontiers[end]
