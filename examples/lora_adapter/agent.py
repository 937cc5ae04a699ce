"""The vendor's agent at one site. It computes gradients, and holds no credential for the gate."""

import datetime
import random
from pathlib import Path

import peft
from classifier import Classifier
from cuad import Contract
from language_model import LanguageModel

from egressgate.releaser import AccumulatorClient, OutcomeWriter

MAX_CLAUSES_PER_CONTRACT = 8
MAX_STREAMED_CLAUSES_PER_CONTRACT = 2  # A language model takes far longer for each.


def compute_row(
    task: Classifier | LanguageModel, contract: Contract, max_clause_count: int, generator: random.Random
) -> dict[str, object]:
    """Return the contract's only row, with the gradient of a sample of its clauses."""
    clauses = generator.sample(contract.clauses, min(len(contract.clauses), max_clause_count))
    task.model.zero_grad()
    task.compute_loss(clauses).backward()
    gradients = {name: parameter.grad for name, parameter in task.model.named_parameters()}
    # This selects the adapter's tensors, under the names that peft saves and the plan lists.
    gradients = peft.get_peft_model_state_dict(task.model, gradients, save_embedding_layers=False)
    return {"contract_id": contract.title, "gradient": gradients}


def write_gradients(
    classifier: Classifier,
    contracts: list[Contract],
    outcome_directory: Path,
    window: datetime.date,
    base_version: int,
) -> Path:
    """Write one gradient for each contract, and return the day's directory. The releaser clips them."""
    generator = random.Random(window.toordinal())
    rows = (compute_row(classifier, contract, MAX_CLAUSES_PER_CONTRACT, generator) for contract in contracts)
    adapter = peft.get_peft_model_state_dict(classifier.model, save_embedding_layers=False)
    writer = OutcomeWriter(outcome_directory, window, tables={"gradients": {"gradient": adapter}})
    writer.write_rows(rows, table_name="gradients")
    writer.mark_complete(base_version=base_version)
    return writer.directory


def stream_gradients(
    language_model: LanguageModel, contracts: list[Contract], trainer_config_file: Path, window: datetime.date
) -> None:
    """Send one gradient for each contract. After a failure, another call sends only the missing ones."""
    generator = random.Random(window.toordinal())
    contracts_by_title = {contract.title: contract for contract in contracts}
    with AccumulatorClient(trainer_config_file, window, table_name="gradients") as client:
        for title in client.find_missing_units(contracts_by_title):
            contract = contracts_by_title[title]
            client.add_row(
                compute_row(language_model, contract, MAX_STREAMED_CLAUSES_PER_CONTRACT, generator)
            )
