"""The RFC 6962 Merkle tree: hashing, incremental roots, and inclusion and consistency proofs.

A complete subtree is addressed by `(level, index)` and covers the leaves
`[index * 2**level, (index + 1) * 2**level)`. Its hash never changes as the tree grows, so storage holds
only those hashes, and every root and proof of every tree size is derived from them.
"""

from collections.abc import Callable, Iterable, Sequence
from hashlib import sha256

import msgspec

from egressgate.errors import VerificationError
from egressgate.tlog.encoding import HASH_SIZE_BYTES

EMPTY_ROOT = sha256().digest()

SubtreeReader = Callable[[int, int], bytes]
"""Return the hash of the complete subtree at `(level, index)`."""


def hash_leaf(entry: bytes) -> bytes:
    return sha256(b"\x00" + entry).digest()


def hash_children(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


class Frontier(msgspec.Struct, gc=False):
    """The hashes of the maximal complete subtrees, left to right: one per set bit of `size`."""

    size: int = 0
    hashes: list[bytes] = []

    def append(self, leaf_hash: bytes) -> list[bytes]:
        """Add a leaf. Item `level` of the result is the subtree `(level, leaf_index >> level)`."""
        completed = [leaf_hash]
        carry = self.size
        while carry & 1:
            completed.append(hash_children(self.hashes.pop(), completed[-1]))
            carry >>= 1
        self.hashes.append(completed[-1])
        self.size += 1
        return completed

    def extend_entries(self, entries: Iterable[bytes]) -> None:
        """Add a leaf for each entry. Hashing level by level avoids several calls for each leaf."""
        nodes = [sha256(b"\x00" + entry).digest() for entry in entries]
        carry, unpaired = self.size, []
        self.size += len(nodes)
        while nodes:
            if carry & 1:
                nodes.insert(0, self.hashes.pop())
            if len(nodes) & 1:
                unpaired.append(nodes.pop())
            pairs = zip(nodes[::2], nodes[1::2], strict=True)
            nodes = [sha256(b"\x01" + left + right).digest() for left, right in pairs]
            carry >>= 1
        self.hashes += reversed(unpaired)

    def append_entries(self, entries: Sequence[bytes]) -> list[bytes]:
        """Hash and add each entry, and return the concatenated results of `append`, without its calls."""
        completed, stack = [], self.hashes
        for carry, entry in enumerate(entries, self.size):
            completed.append(node_hash := sha256(b"\x00" + entry).digest())
            while carry & 1:
                completed.append(node_hash := sha256(b"\x01" + stack.pop() + node_hash).digest())
                carry >>= 1
            stack.append(node_hash)
        self.size += len(entries)
        return completed

    def compute_root(self) -> bytes:
        return _fold_subtrees(self.hashes)

    def copy(self) -> "Frontier":
        return Frontier(self.size, self.hashes.copy())

    def copy_prefix(self, max_size: int) -> "Frontier":
        """Return the frontier of the subtrees that end at or before `max_size`."""
        prefix = self.copy()
        while prefix.size > max_size:
            prefix.size &= prefix.size - 1
            prefix.hashes.pop()
        return prefix


class MemoryTree:
    """A tree that holds every complete subtree hash in memory."""

    def __init__(self) -> None:
        self._frontier = Frontier()
        self._levels: list[list[bytes]] = []

    @property
    def size(self) -> int:
        return self._frontier.size

    def append(self, leaf_hash: bytes) -> None:
        for level, subtree_hash in enumerate(self._frontier.append(leaf_hash)):
            if level == len(self._levels):
                self._levels.append([])
            self._levels[level].append(subtree_hash)

    def read_subtree(self, level: int, index: int) -> bytes:
        return self._levels[level][index]

    def compute_root(self, size: int | None = None) -> bytes:
        return compute_root(self.size if size is None else size, self.read_subtree)


def count_subtrees(leaf_count: int) -> int:
    """Return the number of complete subtrees, leaves included, in a tree of `leaf_count` leaves."""
    return 2 * leaf_count - leaf_count.bit_count()


def locate_subtree(level: int, index: int) -> tuple[int, int]:
    """Return the index of the leaf that completes a subtree, and the subtree's index in post-order."""
    leaf_index = ((index + 1) << level) - 1
    return leaf_index, count_subtrees(leaf_index) + level


def read_frontier(size: int, read: SubtreeReader) -> Frontier:
    return Frontier(size, _read_range(0, size, read))


def compute_root(size: int, read: SubtreeReader) -> bytes:
    return _fold_subtrees(_read_range(0, size, read))


def build_inclusion_proof(index: int, size: int, read: SubtreeReader) -> list[bytes]:
    return build_inclusion_proofs([index], size, read)[index]


def build_inclusion_proofs(indexes: Iterable[int], size: int, read: SubtreeReader) -> dict[int, list[bytes]]:
    """Return the proof of each index. It shares with the previous proof the hashes above their junction."""
    proofs: dict[int, list[bytes]] = {}
    siblings = [b""] * size.bit_length()  # By level.
    previous_index = 1 << len(siblings)
    for index in indexes:
        if not 0 <= index < size:
            raise ValueError(f"leaf index {index} is outside a tree of size {size}")
        levels = range((index ^ previous_index).bit_length())
        siblings[: len(levels)] = [_read_sibling(level, index, size, read) for level in levels]
        proofs[index], previous_index = list(filter(None, siblings)), index
    return proofs


def build_consistency_proof(old_size: int, new_size: int, read: SubtreeReader) -> list[bytes]:
    if not 0 <= old_size <= new_size:
        raise ValueError(f"old_size {old_size} is not between 0 and new_size {new_size}")
    if old_size in (0, new_size):
        return []
    # The proof is the old tree's last complete subtree, then that subtree's inclusion path in the new tree.
    # The subtree is omitted if it is the whole old tree, whose root the verifier has.
    start = old_size & (old_size - 1)
    first_hashes = _read_range(start, old_size, read) if start else []
    levels = range((old_size - start).bit_length() - 1, new_size.bit_length())
    return [*first_hashes, *filter(None, (_read_sibling(level, start, new_size, read) for level in levels))]


def verify_inclusion(index: int, size: int, leaf_hash: bytes, proof: Sequence[bytes], root: bytes) -> None:
    # 1. The leaf exists.
    if not 0 <= index < size:
        raise VerificationError("inclusion-proof", f"leaf index {index} is outside a tree of size {size}")
    # 2. The proof has the shape that the index and size determine.
    siblings = _list_siblings(index, index + 1, size)
    _check_proof_shape("inclusion-proof", [leaf_hash, *proof], len(siblings) + 1)
    # 3. The path leads to the root.
    node_hash = leaf_hash
    for (sibling_start, _), sibling_hash in zip(siblings, proof, strict=True):
        if sibling_start < index:
            node_hash = hash_children(sibling_hash, node_hash)
        else:
            node_hash = hash_children(node_hash, sibling_hash)
    if node_hash != root:
        raise VerificationError("inclusion-proof", f"leaf {index} does not lead to the root of size {size}")


def verify_consistency(
    old_size: int, new_size: int, proof: Sequence[bytes], old_root: bytes, new_root: bytes
) -> None:
    """Verify that the old tree is a prefix of the new one. The empty tree is a prefix of every tree."""
    check = "consistency-proof"
    # 1. The tree did not shrink, and a tree of size 0 has the empty root.
    if not 0 <= old_size <= new_size:
        raise VerificationError(check, f"old_size {old_size} is not between 0 and new_size {new_size}")
    if old_size == 0 and old_root != EMPTY_ROOT:
        raise VerificationError(check, "the root of size 0 is not the empty root")
    # 2. The trivial cases have no proof.
    if old_size in (0, new_size):
        _check_proof_shape(check, proof, 0)
        if old_size == new_size and old_root != new_root:
            raise VerificationError(check, f"two trees of size {new_size} have different roots")
        return
    # 3. The proof has the shape that the sizes determine.
    start = old_size & (old_size - 1)
    siblings = _list_siblings(start, old_size, new_size)
    path = list(proof) if start else [old_root, *proof]
    _check_proof_shape(check, path, len(siblings) + 1)
    # 4. The left siblings alone lead to the old root, and all siblings lead to the new root.
    old_hash = new_hash = path[0]
    for (sibling_start, _), sibling_hash in zip(siblings, path[1:], strict=True):
        if sibling_start < start:
            old_hash = hash_children(sibling_hash, old_hash)
            new_hash = hash_children(sibling_hash, new_hash)
        else:
            new_hash = hash_children(new_hash, sibling_hash)
    if old_hash != old_root or new_hash != new_root:
        raise VerificationError(check, f"the tree of size {new_size} does not extend that of size {old_size}")


def _check_proof_shape(check: str, hashes: Sequence[bytes], expected_count: int) -> None:
    if len(hashes) != expected_count:
        raise VerificationError(check, f"the path has {len(hashes)} hashes; expected {expected_count}")
    if set(map(len, hashes)) - {HASH_SIZE_BYTES}:
        raise VerificationError(check, f"a hash in the path does not have {HASH_SIZE_BYTES} bytes")


def _list_siblings(start: int, end: int, size: int) -> list[tuple[int, int]]:
    """Return the leaf ranges of the siblings on the path from the complete subtree `[start, end)` upward."""
    siblings = []
    width = end - start
    while width < size:
        sibling_start = start ^ width
        if sibling_start < size:  # Otherwise the node has no sibling at this level.
            sibling_end = sibling_start + width
            siblings.append((sibling_start, sibling_end if sibling_end < size else size))
        start &= ~width
        width <<= 1
    return siblings


def _read_sibling(level: int, leaf_index: int, size: int, read: SubtreeReader) -> bytes:
    """Return the hash of the sibling of the leaf's ancestor at `level`, or b"" if it has none."""
    index = (leaf_index >> level) ^ 1
    if (index + 1) << level <= size:
        return read(level, index)
    hashes = _read_range(index << level, size, read)  # Only the sibling at the right edge can be incomplete.
    return _fold_subtrees(hashes) if hashes else b""


def _read_range(start: int, end: int, read: SubtreeReader) -> list[bytes]:
    """Return the maximal complete subtrees of the tree node that covers the leaves `[start, end)`."""
    hashes = []
    while start < end:
        level = (end - start).bit_length() - 1
        hashes.append(read(level, start >> level))
        start += 1 << level
    return hashes


def _fold_subtrees(hashes: list[bytes]) -> bytes:
    if not hashes:
        return EMPTY_ROOT
    root = hashes[-1]
    for left in hashes[-2::-1]:
        root = hash_children(left, root)
    return root
