"""The vendor's agent at one site. It reads an adapter and writes gradients, and holds no credential."""

import datetime
import random
from collections.abc import Iterator
from pathlib import Path

import peft
from classifier import Classifier
from cuad import Contract

from egressgate.releaser import OutcomeWriter

MAX_CLAUSES_PER_CONTRACT = 8


def write_gradients(
    classifier: Classifier,
    contracts: list[Contract],
    outcome_directory: Path,
    window: datetime.date,
    base_version: int,
) -> Path:
    """Write one gradient for each contract, and return the day's directory. The releaser clips them."""
    model, generator = classifier.model, random.Random(window.toordinal())

    def generate_rows() -> Iterator[dict[str, object]]:
        for contract in contracts:
            clause_count = min(len(contract.clauses), MAX_CLAUSES_PER_CONTRACT)
            model.zero_grad()
            classifier.compute_loss(generator.sample(contract.clauses, clause_count)).backward()
            gradients = {name: parameter.grad for name, parameter in model.named_parameters()}
            # This selects the adapter's tensors, under the names that peft saves and the plan lists.
            gradients = peft.get_peft_model_state_dict(model, gradients, save_embedding_layers=False)
            yield {"contract_id": contract.title, "gradient": gradients}

    adapter = peft.get_peft_model_state_dict(model, save_embedding_layers=False)
    writer = OutcomeWriter(outcome_directory, window, tables={"gradients": {"gradient": adapter}})
    writer.write_rows(generate_rows(), table_name="gradients")
    writer.mark_complete(base_version=base_version)
    return writer.directory
