"""Finds outcome files that may hold the same rows as another, which would then be counted twice."""

import hashlib
import posixpath
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence

from egressgate.errors import InputError
from egressgate.releaser.file_names import remove_copy_affix, split_file_name
from egressgate.releaser.outcome_file import OutcomeFile

_SAMPLE_SIZE_BYTES = 4096
_MIN_COPY_SIZE_BYTES = 4096  # Smaller files, such as those with only a header, are often equal by chance.


def check_copies(files: Sequence[OutcomeFile]) -> list[str]:
    """Raise InputError if the name of a file marks it as a copy. Return a warning for each weaker sign.

    Equal content is only a warning, because one privacy unit's rows can decide it.
    """
    warnings = []
    for group in _group_files([files], _get_original_stem):
        _check_copy_names(group)
        if len({file.format for file in group}) > 1:
            warnings.append(
                f"{_join_paths(group)} differ in format; if one was converted, its rows count twice"
            )
    groups = _group_files(
        [[file for file in files if file.size_bytes >= _MIN_COPY_SIZE_BYTES]],
        lambda file: (file.size_bytes, frozenset(file.partition_values.items())),
    )
    groups = _group_files(groups, _hash_sample)
    return warnings + [
        f"{_join_paths(group)} appear to have the same content; each was read" for group in groups
    ]


def _check_copy_names(files: list[OutcomeFile]) -> None:
    for first, second, *_ in _group_files([files], lambda file: split_file_name(file.path)[:2]):
        raise InputError(f"{first.path} and {second.path} differ only in compression; remove the copy")
    for group in _group_files([files], lambda file: split_file_name(file.path)[1]):
        # "a (1).csv" beside "a (2).csv" is a numbered series unless "a.csv" is there too.
        if any(split_file_name(file.path)[0] == _get_original_stem(file) for file in group):
            raise InputError(f"{_join_paths(group)} are named as copies of one file; remove or rename them")


def _group_files(
    groups: Iterable[Sequence[OutcomeFile]], get_key: Callable[[OutcomeFile], Hashable]
) -> list[list[OutcomeFile]]:
    """Split each group by `get_key`, and return the parts that have more than one file."""
    parts = defaultdict(list)
    for index, group in enumerate(groups):
        for file in group:
            parts[index, get_key(file)].append(file)
    return [part for part in parts.values() if len(part) > 1]


def _get_original_stem(file: OutcomeFile) -> str:
    directory, stem = posixpath.split(split_file_name(file.path)[0])
    return posixpath.join(directory, remove_copy_affix(stem))


def _hash_sample(file: OutcomeFile) -> bytes:
    """Hash the start, the middle and the end of `file`, which tell most files of one size apart."""
    last_offset = file.size_bytes - _SAMPLE_SIZE_BYTES
    with file.filesystem.open_input_file(file.path) as source:
        samples = [
            source.read_at(_SAMPLE_SIZE_BYTES, offset) for offset in (0, last_offset // 2, last_offset)
        ]
    return hashlib.sha256(b"".join(samples)).digest()


def _join_paths(files: list[OutcomeFile]) -> str:
    suffix = f" and {len(files) - 2} more" if len(files) > 2 else ""
    return f"{files[0].path}{',' if suffix else ' and'} {files[1].path}{suffix}"
