"""The gate's side of `gate recover`: the refill, the facts for the owner's decision, and the successor."""
