"""A cache of other parties' input holds a bounded number of bytes."""

import sys

import pytest

from egressgate.caching import cache_by_size
from egressgate.errors import VerificationError
from egressgate.ledger.chain import verify_chain
from tests.support.site_log import SiteLogBuilder


def test_oldest_results_are_evicted_by_the_size_of_their_arguments() -> None:
    split_text = cache_by_size(10, len)(str.split)
    assert split_text("a b") is split_text("a b")
    for text in ("four", "sixsix"):
        split_text(text)
    assert list(split_text.results) == [("four",), ("sixsix",)]
    assert split_text("x" * 11) == ["x" * 11] and not split_text.results


def test_chains_beyond_the_cache_size_are_not_retained(monkeypatch: pytest.MonkeyPatch) -> None:
    site = SiteLogBuilder("evicted")
    notes = (*site.ledger.roster_notes, site.sign_roster())
    reference_count = sys.getrefcount(notes[-1])
    with pytest.raises(VerificationError):
        verify_chain((*notes, "invalid"))
    small_cache = cache_by_size(len("".join(notes)), verify_chain._count_bytes)(verify_chain._function)
    monkeypatch.setattr(verify_chain, "__dict__", vars(small_cache))
    verify_chain((*notes,))
    final_count = sys.getrefcount(notes[-1])
    assert final_count == reference_count
