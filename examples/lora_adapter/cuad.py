"""Reads the clauses of the Contract Understanding Atticus Dataset (CUAD).

The Atticus Project labelled CUAD and publishes it under CC BY 4.0: https://www.atticusprojectai.org/cuad
"""

import io
import json
import urllib.request
import zipfile
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ARCHIVE_URL = (
    "https://github.com/TheAtticusProject/cuad/raw/67faa0e6023b04fcaae6cc09497ab00e5d63a2a2/data.zip"
)
FILE_NAMES = ("CUADv1.json", "test.json")  # All contracts, and those of the test split.
METADATA_TYPES = {"Document Name", "Parties", "Agreement Date", "Effective Date"}  # These are not clauses.
MIN_CLAUSES_PER_TYPE = 40


@dataclass(frozen=True)
class Clause:
    text: str
    type_name: str


@dataclass(frozen=True)
class Contract:
    title: str
    clauses: list[Clause]


@dataclass(frozen=True)
class Dataset:
    type_names: list[str]
    training_contracts: list[Contract]
    test_clauses: list[Clause]


def download_dataset(data_directory: Path, url: str = ARCHIVE_URL) -> Path:
    with urllib.request.urlopen(url, timeout=60) as response:
        zipfile.ZipFile(io.BytesIO(response.read())).extractall(data_directory, FILE_NAMES)
    return data_directory


def read_dataset(data_directory: Path) -> Dataset:
    documents, test_documents = (
        json.loads((data_directory / name).read_bytes())["data"] for name in FILE_NAMES
    )
    test_titles = {document["title"] for document in test_documents}
    clauses_by_title = {document["title"]: _parse_clauses(document) for document in documents}
    type_counts = Counter(clause.type_name for clauses in clauses_by_title.values() for clause in clauses)
    type_names = sorted(name for name, count in type_counts.items() if count >= MIN_CLAUSES_PER_TYPE)
    dataset = Dataset(type_names, [], [])
    for title, all_clauses in clauses_by_title.items():
        clauses = [clause for clause in all_clauses if clause.type_name in type_names]
        if title in test_titles:
            dataset.test_clauses.extend(clauses)
        elif clauses:
            dataset.training_contracts.append(Contract(title, clauses))
    return dataset


def _parse_clauses(document: dict[str, Any]) -> list[Clause]:
    """Return the spans of `document` that have exactly one type. CUAD has one question for each type."""
    types_by_text = defaultdict(set)
    for paragraph in document["paragraphs"]:
        for question in paragraph["qas"]:
            _, _, type_name = question["id"].rpartition("__")
            for answer in question["answers"]:
                types_by_text[answer["text"].strip()].add(type_name)
    return [
        Clause(text, type_name)
        for text, (type_name, *other_types) in types_by_text.items()
        if not other_types and type_name not in METADATA_TYPES
    ]
