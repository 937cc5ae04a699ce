"""The timers that the replica groups of all services share."""

# A replica that shuts down first has its group exclude each member that has been silent for this long.
SHUTDOWN_EXCLUSION_SILENCE_SECONDS = 2.0
# The replicas act on an administrator's `node exclude` for this long.
FORCED_EXCLUSION_TIMEOUT_SECONDS = 20.0
