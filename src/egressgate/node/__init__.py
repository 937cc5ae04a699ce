"""What a process runs on: the environment, disks, the runner, logging and monitoring."""
