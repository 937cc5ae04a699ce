"""The time to normalize a cell must not be quadratic in its length, or one row could move the send time."""

import json
import random
import unicodedata
from pathlib import Path

import pytest

from egressgate.privacy.plan import MAX_UNSORTED_TEXT_LENGTH, Query, normalize_label
from tests.unit.releaser.outcomes import build_plan, compute_values

CHARACTERS = "aE\u00e9\u0300\u0315\u0323\u0344\u0345\u0f73\u1100\u1161\u11a8\u1e69\uac00\ud83d "


@pytest.mark.parametrize("seed", range(10))
def test_long_label_has_the_standard_normal_form(seed: int) -> None:
    text = "".join(random.Random(seed).choices(CHARACTERS, k=2 * MAX_UNSORTED_TEXT_LENGTH))
    assert normalize_label(text) == unicodedata.normalize("NFC", text.strip().casefold())


def test_unicodedata_gets_no_long_unsorted_text(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    normalize = unicodedata.normalize

    def normalize_if_sorted(form: str, text: str) -> str:
        assert len(text) <= MAX_UNSORTED_TEXT_LENGTH or "\u0315\u0300" not in text
        return normalize(form, text)  # type: ignore[arg-type]

    monkeypatch.setattr(unicodedata, "normalize", normalize_if_sorted)
    text = "a" + "\u0315\u0300" * MAX_UNSORTED_TEXT_LENGTH
    rows = [{"unit": text, "label": "a"}, {"unit": "b", "label": text, text: 1}]
    (tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    plan = build_plan(Query(name="q", kind="histogram", column="label", categories=("a", "b"), clip_norm=1))
    assert compute_values(plan, tmp_path) == {"q": [1, 0]}
