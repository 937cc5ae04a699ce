"""A causal language model with a LoRA adapter, which predicts each next token of a clause."""

from collections.abc import Sequence
from pathlib import Path

import peft
import torch
from cuad import Clause
from transformers import AutoModelForCausalLM, AutoTokenizer

MAX_TOKEN_COUNT = 48
BATCH_SIZE = 16
IGNORED_LABEL = -100  # As transformers defines it.


class LanguageModel:
    def __init__(self, base_model: str, adapter_directory: Path | None = None) -> None:
        """Without `adapter_directory`, the adapter is new, and has no effect."""
        self._tokenizer = AutoTokenizer.from_pretrained(base_model)
        self._tokenizer.pad_token = self._tokenizer.eos_token
        model = AutoModelForCausalLM.from_pretrained(base_model, dtype=torch.float32)
        if adapter_directory is None:
            lora_config = peft.LoraConfig(task_type="CAUSAL_LM", r=8, lora_alpha=8)
            self.model = peft.get_peft_model(model, lora_config).eval()
        else:
            self.model = peft.PeftModel.from_pretrained(model, adapter_directory, is_trainable=True).eval()

    def compute_loss(self, clauses: Sequence[Clause]) -> torch.Tensor:
        """Return the mean cross-entropy of the tokens. Each clause ends with the end-of-text token."""
        texts = [clause.text + self._tokenizer.eos_token for clause in clauses]
        tokens = self._tokenizer(
            texts, padding=True, truncation=True, max_length=MAX_TOKEN_COUNT, return_tensors="pt"
        )
        labels = tokens["input_ids"].masked_fill(tokens["attention_mask"] == 0, IGNORED_LABEL)
        return self.model(tokens["input_ids"], tokens["attention_mask"], labels=labels).loss

    @torch.no_grad()
    def measure_loss(self, clauses: Sequence[Clause]) -> float:
        batches = [clauses[start : start + BATCH_SIZE] for start in range(0, len(clauses), BATCH_SIZE)]
        return sum(float(self.compute_loss(batch)) for batch in batches) / len(batches)
