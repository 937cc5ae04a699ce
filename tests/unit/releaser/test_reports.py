from egressgate.releaser.reports import Release


def test_repr_of_a_release_abbreviates_only_its_values() -> None:
    text = repr(Release(query="q", status="delivered", payload_sha256="a" * 64, values=[0.5] * 2**20))
    assert len(text) < 300
    assert f"payload_sha256='{'a' * 64}'" in text and "0.5, ...]" in text
