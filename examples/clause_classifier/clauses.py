"""Generated, model-labelled contract clauses, and their sentence embeddings."""

import tomllib
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from tokenizers import Padding, Tokenizer

EMBEDDING_MODEL = "Xenova/all-MiniLM-L6-v2"  # The ONNX copy of sentence-transformers/all-MiniLM-L6-v2.
WORDINGS: dict[str, list[str]] = tomllib.loads(Path(__file__).with_name("wordings.toml").read_text())
CLAUSE_TYPES = list(WORDINGS)
WORDING_COUNT = 6  # Of each clause type.
INDUSTRIES = [  # The two parties, and the subject of their contracts.
    ("the Supplier", "the Buyer", "the machine parts"),
    ("the Licensor", "the Licensee", "the software modules"),
    ("the Laboratory", "the Sponsor", "the clinical samples"),
    ("the Contractor", "the Developer", "the building works"),
    ("the Carrier", "the Shipper", "the freight services"),
    ("the Adviser", "the Bank", "the research reports"),
]
# A clause may refer to a clause of another type, which misleads a classifier that matches topics.
PREFIXES = [
    "",
    "Subject to the {other} clause, ",
    "Despite the section on {other}, ",
    "Unless agreed otherwise, ",
]
SUFFIXES = [
    "",
    ", without prejudice to the terms on {other}",
    ", as set out in Schedule {n}",
    ", at all times",
]
BATCH_SIZE = 32

Floats = NDArray[np.floating]


@dataclass(frozen=True)
class Clauses:
    texts: list[str]
    labels: NDArray[np.int64]  # Indexes of CLAUSE_TYPES.
    embeddings: Floats


class Embedder:
    def __init__(self) -> None:
        self._tokenizer = Tokenizer.from_file(hf_hub_download(EMBEDDING_MODEL, "tokenizer.json")).compile()
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 2
        self._session = onnxruntime.InferenceSession(
            hf_hub_download(EMBEDDING_MODEL, "onnx/model.onnx"), options
        )

    def embed_texts(self, texts: Sequence[str]) -> Floats:
        """Return the mean of each text's token vectors at unit length, as the model's own pipeline does."""
        sums = []
        for start in range(0, len(texts), BATCH_SIZE):
            encodings = self._tokenizer.encode_batch(texts[start : start + BATCH_SIZE], padding=Padding())
            ids = np.array([encoding.ids for encoding in encodings], np.int64)
            mask = np.array([encoding.attention_mask for encoding in encodings], np.int64)
            inputs = {"input_ids": ids, "attention_mask": mask, "token_type_ids": np.zeros_like(ids)}
            (token_vectors,) = self._session.run(["last_hidden_state"], inputs)
            sums.append((token_vectors * mask[:, :, None]).sum(axis=1))
        embeddings = np.concatenate(sums).astype(np.float32)
        return embeddings / np.linalg.norm(embeddings, axis=1, keepdims=True)


def generate_site_clauses(embedder: Embedder, site_index: int, clause_count: int) -> Clauses:
    """Return the clauses of one site, which has its own industry, mix of types and preferred wordings."""
    generator = np.random.default_rng([0, site_index])
    type_shares = generator.dirichlet(np.ones(len(CLAUSE_TYPES)))
    wording_shares = generator.dirichlet(np.ones(WORDING_COUNT), len(CLAUSE_TYPES))
    industry = INDUSTRIES[site_index % len(INDUSTRIES)]
    labels = generator.choice(len(CLAUSE_TYPES), clause_count, p=type_shares)
    texts = [
        _generate_text(generator, label, generator.choice(WORDING_COUNT, p=wording_shares[label]), industry)
        for label in labels
    ]
    return Clauses(texts, labels, embedder.embed_texts(texts))


def generate_held_out_clauses(embedder: Embedder, clause_count: int, used_texts: Collection[str]) -> Clauses:
    """Return equally many clauses of each type, from all industries and wordings, except `used_texts`."""
    generator = np.random.default_rng([1])
    labels = np.arange(clause_count) % len(CLAUSE_TYPES)
    texts: list[str] = []
    while len(texts) < clause_count:
        industry = INDUSTRIES[generator.integers(len(INDUSTRIES))]
        text = _generate_text(generator, labels[len(texts)], generator.integers(WORDING_COUNT), industry)
        if text not in used_texts:
            texts.append(text)
    return Clauses(texts, labels, embedder.embed_texts(texts))


def _generate_text(
    generator: np.random.Generator, label: int, wording_index: int, industry: Sequence[str]
) -> str:
    wording = WORDINGS[CLAUSE_TYPES[label]][wording_index]
    template = f"{generator.choice(PREFIXES)}{wording}{generator.choice(SUFFIXES)}."
    other_type = CLAUSE_TYPES[(label + generator.integers(1, len(CLAUSE_TYPES))) % len(CLAUSE_TYPES)]
    a, b, goods = industry
    text = template.format(
        a=a, b=b, goods=goods, n=generator.integers(2, 91), other=other_type.replace("-", " ")
    )
    return text[0].upper() + text[1:]
