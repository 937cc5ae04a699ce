"""Parses numbers and vectors that are stored as text. How a cell is read never depends on other cells."""

import pyarrow as pa
import pyarrow.compute as pc

from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.results import RowStatus

_PADDING_CHARACTERS = ' \t\r\n"'
_NUMBER_PATTERN = r"(?i)^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity|nan)$"
_NULL_PATTERN = r"(?i)^(|na|n/a|null|none|\\n|<na>|#n/a)$"
# A list of NumPy 2 scalars is written as [np.float64(0.5), ...]. `split_vectors` trims the last parenthesis.
_NUMPY_SCALAR_PATTERN = r"^np\.(?:float|u?int)\d+\(([^()]*)\)?$"

# Text such as 1,5 or $1 200 is a number in a display format. It shows how the whole file was saved, so
# skipping it in silence would release a wrong total.
_FORMAT_CHARACTERS = r"\s\pZ\p{Sc},.;'\x{2019}\x{2212}\x{ff0c}-\x{ff0e}%()+-"
_FORMATTED_NUMBER_PATTERN = rf"^[{_FORMAT_CHARACTERS}]*\p{{Nd}}[\p{{Nd}}{_FORMAT_CHARACTERS}]*(e[+-]?\d+)?$"
_DATE_PATTERN = r"^\d+-\d+-\d+$"


def split_vectors(texts: pa.Array) -> pa.Array:
    """Split cells such as `[1, 2]`, `{1,2}`, `[1. 2.]` or `1;2` into lists of text."""
    texts = pc.ascii_trim(texts, "[]{}()" + _PADDING_CHARACTERS)
    has_comma = pc.match_substring(texts, ",")
    if has_comma.false_count:
        without_comma = pc.invert(has_comma).fill_null(False)
        separated = pc.replace_substring_regex(texts.filter(without_comma), r"[\s;]+", ",")
        texts = pc.replace_with_mask(texts, without_comma, separated)
    return pc.split_pattern(texts, ",")


def parse_numbers(
    texts: pa.Array, name: str, anomalies: list[Anomaly]
) -> tuple[pa.Array, dict[int, RowStatus]]:
    """Parse `texts` as float64. Also return, by index, the cause for each that is not a number."""
    try:
        return pc.ascii_trim(texts, _PADDING_CHARACTERS).cast(pa.float64()), {}
    except pa.ArrowInvalid:
        # The cast is all or nothing, so find the elements at fault.
        texts = pc.utf8_trim(_replace_invalid_text(texts), _PADDING_CHARACTERS + "\u00a0\u3000")
    if pc.starts_with(texts, "np.").true_count:
        texts = pc.replace_substring_regex(texts, _NUMPY_SCALAR_PATTERN, r"\1")
    is_other = pc.invert(pc.match_substring_regex(texts, _NUMBER_PATTERN)).fill_null(False)
    others = pc.utf8_lower(texts.filter(is_other))
    is_formatted = pc.match_substring_regex(others, _FORMATTED_NUMBER_PATTERN)
    if formatted_count := pc.and_not(
        is_formatted, pc.match_substring_regex(others, _DATE_PATTERN)
    ).true_count:
        anomalies.append(Anomaly(Cause.DISPLAY_FORMAT, f"column {name!r}", formatted_count))
    booleans = pc.index_in(others, pa.array(["false", "true"], others.type))
    is_skipped = booleans.is_null()
    indexes = pc.indices_nonzero(is_other).filter(is_skipped).to_pylist()
    is_null = pc.match_substring_regex(others.filter(is_skipped), _NULL_PATTERN)
    causes = pc.if_else(is_null, int(RowStatus.NULL_VALUE), int(RowStatus.NOT_A_NUMBER)).to_pylist()
    numbers = pc.replace_with_mask(texts, is_other, booleans.cast(others.type)).cast(pa.float64())
    return numbers, dict(zip(indexes, causes, strict=True))


def _replace_invalid_text(texts: pa.Array) -> pa.Array:
    """Parquet and Arrow files can hold invalid UTF-8 in a string column, which `utf8_trim` rejects."""
    try:
        texts.validate(full=True)
    except pa.ArrowInvalid:
        cells = texts.cast(pa.large_binary()).to_pylist()
        return pa.array([cell and cell.decode(errors="replace") for cell in cells], texts.type)
    return texts
