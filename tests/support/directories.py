"""What the test doubles of `Directory` share."""

from egressgate.storage.interfaces import Directory


async def replace_file_in_steps(directory: Directory, name: str, temporary_name: str, data: bytes) -> None:
    """The steps of `LocalDirectory.replace_file`, so that a fault can follow each."""
    if not directory.create_file(temporary_name):
        directory.delete_file(temporary_name)
        directory.create_file(temporary_name)
    await directory.write_existing_range(temporary_name, 0, memoryview(data), True)
    directory.rename_file(temporary_name, name)
    await directory.sync_names()
