"""Batched verification gives each caller the result that `verify_signatures` gives for its own note."""

import asyncio
import random

from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.shard.batch_verifier import BatchVerifier
from egressgate.tlog.keys import KeyType, VerifierKey, generate_signing_key
from egressgate.tlog.note import Note, NoteSignature, cosign_text, sign_text, verify_signatures

LOG_KEY = generate_signing_key("log", KeyType.ED25519, bytes(32))
COSIGNERS = [
    generate_signing_key(f"w{index}", KeyType.COSIGNATURE, bytes([index]) * 32) for index in (1, 2, 3)
]
KNOWN_KEYS = [key.verifier for key in (LOG_KEY, *COSIGNERS[:2])]


def corrupt_line(line: NoteSignature, generator: random.Random) -> NoteSignature:
    flipped = bytearray(line.signature)
    flipped[generator.randrange(len(flipped))] ^= 1 << generator.randrange(8)
    signatures = [bytes(flipped), line.signature[:-1], line.signature + b"x", b""]
    return replace(line, signature=generator.choice(signatures))


def build_note(generator: random.Random) -> Note:
    text = b"%b\n" % generator.randbytes(generator.randrange(1, 2000)).hex().encode()
    lines = [sign_text(text, LOG_KEY), *(cosign_text(text, key, 7) for key in COSIGNERS)]
    lines = generator.choices(lines, k=generator.randrange(6))
    return Note(
        text, tuple(corrupt_line(line, generator) if generator.random() < 0.2 else line for line in lines)
    )


def find_signers(note: Note) -> set[VerifierKey] | None:
    try:
        return set(verify_signatures(note, KNOWN_KEYS))
    except VerificationError:
        return None


async def verify_notes(notes: list[Note], cancelled_indexes: range = range(0)) -> list[object]:
    verifier = BatchVerifier(asyncio.to_thread)
    calls = [asyncio.create_task(verifier.verify_signatures(note, KNOWN_KEYS)) for note in notes]
    await asyncio.sleep(0)
    for index in cancelled_indexes:
        calls[index].cancel()
    worker = asyncio.create_task(verifier.verify_batches_forever())
    results = await asyncio.wait_for(asyncio.gather(*calls, return_exceptions=True), 60)
    worker.cancel()
    return [None if isinstance(result, VerificationError) else result for result in results]


def test_each_caller_gets_its_own_result_although_others_are_invalid_or_cancelled() -> None:
    generator = random.Random(1)
    notes = [build_note(generator) for _ in range(600)]
    results = asyncio.run(verify_notes(notes, cancelled_indexes=range(0, 600, 2)))
    expected = list(map(find_signers, notes[1::2]))
    assert results[1::2] == expected
    assert None in expected and set() in expected and set(KNOWN_KEYS) in expected


def test_signature_cannot_carry_the_start_of_the_signed_text() -> None:
    line = sign_text(b"first\nsecond\n", LOG_KEY)
    note = Note(b"second\n", (replace(line, signature=line.signature + b"first\n"),))
    assert asyncio.run(verify_notes([note])) == [None]
