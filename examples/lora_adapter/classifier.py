"""A sentence encoder with a LoRA adapter, which classifies a clause by its similarity to each type's name."""

from collections.abc import Sequence
from pathlib import Path

import peft
import torch
from cuad import Clause
from torch.nn import functional
from transformers import AutoModel, AutoTokenizer

BASE_MODEL = "sentence-transformers/all-MiniLM-L6-v2"
MAX_TOKEN_COUNT = 48
LOGIT_SCALE = 20.0
BATCH_SIZE = 32


class Classifier:
    def __init__(self, type_names: list[str]) -> None:
        self._type_names = type_names
        self._tokenizer = AutoTokenizer.from_pretrained(BASE_MODEL)
        lora_config = peft.LoraConfig(
            r=8, lora_alpha=8, target_modules=["query", "key", "value", "dense"], layers_to_transform=[4, 5]
        )
        self.model = peft.get_peft_model(AutoModel.from_pretrained(BASE_MODEL), lora_config).eval()
        with torch.no_grad():  # A new adapter has no effect, so these are the base model's embeddings.
            self._type_embeddings = self._embed_texts([f"{name} clause" for name in type_names])

    def load_adapter(self, adapter_directory: Path) -> None:
        """Load `adapter_model.safetensors` from `adapter_directory`."""
        peft.set_peft_model_state_dict(self.model, peft.load_peft_weights(str(adapter_directory)))

    def compute_loss(self, clauses: Sequence[Clause]) -> torch.Tensor:
        return functional.cross_entropy(
            self._compute_logits(clauses), self._get_labels(clauses), reduction="sum"
        )

    @torch.no_grad()
    def measure_accuracy(self, clauses: Sequence[Clause]) -> float:
        batches = (clauses[start : start + BATCH_SIZE] for start in range(0, len(clauses), BATCH_SIZE))
        predictions = torch.cat([self._compute_logits(batch).argmax(dim=1) for batch in batches])
        return int((predictions == self._get_labels(clauses)).sum()) / len(clauses)

    def _get_labels(self, clauses: Sequence[Clause]) -> torch.Tensor:
        return torch.tensor([self._type_names.index(clause.type_name) for clause in clauses])

    def _compute_logits(self, clauses: Sequence[Clause]) -> torch.Tensor:
        return LOGIT_SCALE * self._embed_texts([clause.text for clause in clauses]) @ self._type_embeddings.T

    def _embed_texts(self, texts: list[str]) -> torch.Tensor:
        """Return the mean of each text's token vectors at unit length, as the model's own pipeline does."""
        tokens = self._tokenizer(
            texts, padding=True, truncation=True, max_length=MAX_TOKEN_COUNT, return_tensors="pt"
        )
        token_vectors = self.model(**tokens).last_hidden_state * tokens["attention_mask"].unsqueeze(-1)
        return functional.normalize(token_vectors.sum(dim=1))
