"""The model log: the vendor's signed, witnessed log of model versions."""
