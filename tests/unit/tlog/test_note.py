import base64

import pytest
from msgspec.structs import replace

from egressgate.errors import FormatError, VerificationError
from egressgate.tlog.keys import KeyType, generate_signing_key, parse_signing_key, parse_verifier_key
from egressgate.tlog.note import (
    MAX_SIGNATURES,
    Note,
    NoteSignature,
    cosign_text,
    parse_note,
    sign_text,
    verify_signatures,
)
from tests.unit.tlog.vectors import load_vectors

LOG_KEY = generate_signing_key("log.test", KeyType.ED25519, bytes(32))
WITNESS_KEY = generate_signing_key("witness.test", KeyType.COSIGNATURE, b"\xfb" * 32)
KEYS = [LOG_KEY.verifier, WITNESS_KEY.verifier]
TEXT = b"first\n\nsecond\n"
NOTE = Note(TEXT, (sign_text(TEXT, LOG_KEY), cosign_text(TEXT, WITNESS_KEY, 1_800_000_000)))


def test_notes_signed_by_other_implementations_verify() -> None:
    cases = load_vectors("signed_notes.json")
    assert len(cases) == 3
    for case in cases:
        keys = [parse_verifier_key(vkey) for vkey in case["vkeys"]]
        note = parse_note(case["note"].encode())
        assert verify_signatures(note, keys) == dict.fromkeys(keys, case.get("timestamp", 0))
        assert note.encode() == case["note"].encode()


def test_note_splits_at_its_last_blank_line() -> None:
    assert parse_note(NOTE.encode()) == NOTE
    assert verify_signatures(NOTE, KEYS) == {LOG_KEY.verifier: 0, WITNESS_KEY.verifier: 1_800_000_000}


def test_every_flipped_signature_byte_is_rejected_even_after_a_cached_success() -> None:
    verify_signatures(NOTE, KEYS)
    for line in NOTE.signatures:
        for offset in range(len(line.signature)):
            signature = bytearray(line.signature)
            signature[offset] ^= 0x80
            with pytest.raises(VerificationError, match="signature"):
                verify_signatures(Note(TEXT, (line, replace(line, signature=bytes(signature)))), KEYS)
        with pytest.raises(VerificationError, match="signature"):
            verify_signatures(Note(b"other\n", (line,)), KEYS)


def test_line_by_another_key_with_the_same_name_is_skipped() -> None:
    other_key = generate_signing_key("log.test", KeyType.ED25519, b"\x01" * 32)
    assert verify_signatures(Note(TEXT, (sign_text(TEXT, other_key),)), KEYS) == {}


def test_repeated_cosigner_counts_once_with_its_latest_timestamp() -> None:
    lines = tuple(cosign_text(TEXT, WITNESS_KEY, timestamp) for timestamp in (5, 9, 7))
    assert verify_signatures(Note(TEXT, lines), KEYS) == {WITNESS_KEY.verifier: 9}


def test_added_signature_replaces_the_line_of_the_same_key() -> None:
    line = cosign_text(TEXT, WITNESS_KEY, 7)
    assert NOTE.add_signatures([line]).signatures == (NOTE.signatures[0], line)


def test_key_signs_only_the_format_of_its_type() -> None:
    with pytest.raises(ValueError, match="key_type"):
        sign_text(TEXT, WITNESS_KEY)
    with pytest.raises(ValueError, match="key_type"):
        cosign_text(TEXT, LOG_KEY, 1)


def test_unicode_line_separator_is_ordinary_text() -> None:
    text = "a\u2028b\n".encode()
    assert parse_note(Note(text, (sign_text(text, LOG_KEY),)).encode()).text == text


@pytest.mark.parametrize(
    "data",
    [
        TEXT + b"\n",
        NOTE.encode()[:-1],
        NOTE.encode().replace(b"first", b"fi\trst"),
        NOTE.encode().replace(b"first", b"fi\xffrst"),
        NOTE.encode().replace(b"\n", b"\r\n"),
        NOTE.encode().replace(b"log.test", b"log+test"),
        NOTE.encode().replace(b"log.test", "log\u00a0test".encode()),
        NOTE.encode().replace("\N{EM DASH}".encode(), b"-"),
        "text\n\n\N{EM DASH} name AAAAAAR=\n".encode(),
        "text\n\n\N{EM DASH} name AAAA*AAA=\n".encode(),
        "text\n\n\N{EM DASH} name AAAAAA==\n".encode(),
        Note(TEXT, NOTE.signatures[:1] * (MAX_SIGNATURES + 1)).encode(),
    ],
    ids=range(12),
)
def test_malformed_note_is_refused(data: bytes) -> None:
    with pytest.raises(FormatError):
        parse_note(data)


def test_keys_round_trip_when_their_base64_contains_a_plus() -> None:
    assert WITNESS_KEY.encode().count("+") > 4
    assert parse_signing_key(WITNESS_KEY.encode() + "\n").verifier == WITNESS_KEY.verifier
    keys = [generate_signing_key("k", KeyType.ED25519, bytes([seed]) * 32).verifier for seed in range(16)]
    assert any(key.encode().count("+") > 2 for key in keys)
    assert [parse_verifier_key(key.encode()) for key in keys] == keys


def test_key_with_another_key_id_is_refused() -> None:
    with pytest.raises(FormatError, match="key ID"):
        parse_verifier_key("x" + LOG_KEY.verifier.encode())


def test_seed_appears_in_no_repr_or_error() -> None:
    encoded_seed = WITNESS_KEY.encode()[-44:]
    with pytest.raises(FormatError) as wrong_name:
        parse_signing_key(WITNESS_KEY.encode().replace("witness", "other"))
    with pytest.raises(FormatError) as wrong_parser:
        parse_verifier_key(WITNESS_KEY.encode())
    assert encoded_seed[:12] not in f"{WITNESS_KEY!r} {wrong_name.value} {wrong_parser.value}"


def test_cached_signature_covers_no_other_key_or_split_of_the_same_bytes() -> None:
    signature = sign_text(TEXT, LOG_KEY).signature
    LOG_KEY.verifier.verify_message(TEXT, signature)
    with pytest.raises(VerificationError, match="signature"):
        LOG_KEY.verifier.verify_message(TEXT[1:], signature + TEXT[:1])
    with pytest.raises(VerificationError, match="signature"):
        WITNESS_KEY.verifier.verify_message(TEXT, signature)


def test_signature_cannot_carry_the_start_of_the_signed_text() -> None:
    key = generate_signing_key("log", KeyType.ED25519)
    line = sign_text(b"first\nsecond\n", key)
    note = Note(b"second\n", (NoteSignature(line.name, line.key_id, line.signature + b"first\n"),))
    with pytest.raises(VerificationError):
        verify_signatures(note, [key.verifier])


def test_ml_dsa_key_is_refused_for_its_type() -> None:
    with pytest.raises(FormatError, match="only Ed25519"):
        parse_verifier_key(f"witness.example+00000000+{base64.b64encode(bytes([6] * 1313)).decode()}")
