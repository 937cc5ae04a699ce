"""The format of an evidence bundle, and its writer. `audit.bundle_verifier` reads one."""
