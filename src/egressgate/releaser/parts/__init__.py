"""The formats of the parts that `OutcomeWriter` and the accumulator write, and the releaser reads."""
