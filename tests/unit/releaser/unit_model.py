"""A model of the unit rules in docs/outcome-files.md, against which the native definition is tested."""

import re
from decimal import Decimal

from egressgate.releaser.cell_text import format_cell, spell_bytes
from egressgate.releaser.sums.json_cells import normalize_unit

NULL_MARKERS = frozenset(
    ("NA", "N/A", "n/a", "#N/A", "<NA>", "\\N", "NULL", "Null", "null", "(null)", "<null>")
) | {"NONE", "None", "none", "NAN", "NaN", "nan", "NaT", "\\\\N"}
SUMMARY_LABELS = frozenset(("total", "totals", "subtotal", "grand total"))


def read_unit(label: bytes) -> tuple[bytes, bytes] | None:
    """Return the label's text under exact and under normalized matching, or None if it is unusable."""
    if re.fullmatch(rb"\\x([0-9a-f]{2})*", label):
        data = bytes.fromhex(label[2:].decode())
    elif re.fullmatch(rb"([^\\]|\\x[0-9A-F]{2})*", label):
        data = re.sub(rb"\\x(..)", lambda match: bytes([int(match[1], 16)]), label)
    else:
        data = label
    unit = _read_text(data)
    return unit and (label, unit[1]) if data != label and spell_bytes(data).encode() == data else unit


def _read_text(label: bytes) -> tuple[bytes, bytes] | None:
    try:
        text = label.decode().lstrip("\ufeff")
    except UnicodeError:
        return label, label
    normalized = normalize_unit(text)
    key = _canonicalize_text(normalized, is_normalized=True)
    if match := re.fullmatch(r'"[\s\x1c-\x1f]*(.*?)[\s\x1c-\x1f]*"', normalized, re.DOTALL | re.ASCII):
        unquoted = normalize_unit(match[1].lstrip("\ufeff"))
        key = _canonicalize_text(unquoted, is_normalized=True) or unquoted.encode()
    if key is None or text.strip() in NULL_MARKERS or normalized in SUMMARY_LABELS or "\ufffd" in text:
        return None
    return _canonicalize_text(text, is_normalized=False) or text.encode(), key


def _canonicalize_text(text: str, is_normalized: bool) -> bytes | None:
    if re.fullmatch(r"-?\.[0-9]+", text):
        text = text.replace(".", "0.")
    fraction_pattern = (
        r"[.,][0-9]+" if is_normalized and not re.fullmatch(r"-?[1-9][0-9]{,2},000", text) else r"\.0+"
    )
    if re.fullmatch(rf"-?(0|[1-9][0-9]*)({fraction_pattern})?", text):
        return format_cell(Decimal(text.replace(",", ".")))
    if re.fullmatch(r"-?[1-9](([.,][0-9]+[eE][+-]?|[eE]\+)[0-9]{1,3}|[eE]-0[0-9]{0,2})", text) or (
        is_normalized and re.fullmatch(r"-?[1-9]e-([7-9]|[0-9]{2,3})", text)
    ):
        number = Decimal(text.replace(",", "."))
        limit = 10**11 if "+" in text and len(number.as_tuple().digits) <= 6 else 2**53
        if number.adjusted() >= -40:
            return format_cell(number) if abs(int(number)) < limit else None
    if re.fullmatch(r"\\x([0-9a-f]{2})+", text) and spell_bytes(data := bytes.fromhex(text[2:])) == text:
        return data
    return text.encode()


def may_be_rounded(label: bytes | None) -> bool:
    """Return whether `label` is usable only under exact matching."""
    match = re.fullmatch(rb"-?([1-9][0-9]*)[.,](0+)", label or b"")
    if not match or int(match[1]) < 2**53:
        return False
    return float(match[1]) == int(match[1]) or (
        match[2] == b"0" and set(match[1][17:] + match[1][-1:]) == {48}
    )
