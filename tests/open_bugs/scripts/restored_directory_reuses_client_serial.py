"""`roster revoke-certificate` exits with 0 and revokes nothing in use, if the restored directory lacks a
prepared certificate.

Trigger: the administrator's directory is backed up. `revoke-certificate releaser --prepare` issues a
certificate, which is copied to the releaser as docs/keys.md says. The directory is restored before the
second step. That certificate leaks, and is revoked. With `control`, the directory is not restored, and the
change is cancelled, as the manual says for a prepared key that leaked.
Cause: provision/organisation.py, `allocate_serial`, takes the next serial from the chain and the
directory, which both lack the prepared one, so the new minimum equals the leaked serial. `node move`
avoids this with `read_clock_serial`.
"""

import shutil

from access_support import (
    IS_CONTROL,
    call_until_answered,
    copy_path,
    get_site_directory,
    print_result,
    require_exit_code,
    run_scenario,
)
from support import run_cli, start_cluster


def check_scenario():
    with start_cluster() as cluster:
        site_directory = get_site_directory(cluster)
        backups = {
            name: copy_path(cluster, site_directory / name, f"backup-{name}")
            for name in ("log", "owner", "releaser")
        }
        require_exit_code(cluster.run_as("owner", "roster", "revoke-certificate", "releaser", "--prepare"))
        leaked_tls = copy_path(cluster, site_directory / "releaser/tls", "leaked-tls")
        leaked_config = site_directory / "leaked-releaser.toml"
        leaked_config.write_text(
            cluster.get_config("releaser").read_text().replace('"releaser/tls/', f'"{leaked_tls}/')
        )

        def release_with_leaked_certificate():
            return run_cli(
                "release",
                cluster.outcomes,
                "--window",
                cluster.allocate_window(),
                "--timeout",
                10,
                "--config",
                leaked_config,
            )

        require_exit_code(release_with_leaked_certificate())
        if not IS_CONTROL:  # The nodes' directories are unchanged since the backup.
            for name, backup in backups.items():
                shutil.rmtree(site_directory / name)
                shutil.copytree(backup, site_directory / name)
            require_exit_code(cluster.run_as("owner", "policy", "show"))
        print_result("roster cancel", cluster.run_as("owner", "roster", "cancel"))
        require_exit_code(cluster.run_as("owner", "roster", "revoke-certificate", "releaser"))
        reply = call_until_answered(cluster, cluster.find_leader(), "/v1/plan", tls_directory=leaked_tls)
        release = print_result("release with the leaked certificate", release_with_leaked_certificate())
        actual = f"/v1/plan has status {reply.status}, and its release exits with {release['exit_code']}"
        return reply.status == 403, "the leaked certificate is refused", actual


run_scenario(check_scenario)
