"""The credential sources that the obstore client lacks. Each function returns arguments for that client.

The client itself handles keys in the environment, workload identities and instance roles. A cloud's own
library takes up to 0.2 s to import, so it is loaded only for a source that needs it.
"""

import os
import shutil
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import filterfalse
from pathlib import Path
from typing import Any

import msgspec

_GOOGLE_DEFAULT_PATH = "~/.config/gcloud/application_default_credentials.json"
_AWS_PROFILE_PATHS = {"AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials", "AWS_CONFIG_FILE": "~/.aws/config"}
# The client is told the first of these that the keys outlast, and asks again from 5 minutes before its end.
_AWS_KEY_LIFETIMES_SECONDS = (600, 1)
_TOKEN_TIMEOUT_SECONDS = 10  # Of each attempt. The default of google-auth is 120.


def choose_aws_credentials(access_key_id: str, secret_access_key: str) -> dict[str, Any]:
    """The arguments are from the URL, and may be empty. botocore resolves profiles, with roles and SSO."""
    if access_key_id:
        # As plain arguments, they would be combined with an AWS_SESSION_TOKEN that belongs to other keys.
        keys = {"access_key_id": access_key_id, "secret_access_key": secret_access_key, "expires_at": None}
        return {"credential_provider": lambda: keys}
    has_profiles = any(_is_readable(os.environ.get(*item)) for item in _AWS_PROFILE_PATHS.items())
    # The client ignores this variable, and would ask the instance metadata service.
    is_metadata_disabled = os.environ.get("AWS_EC2_METADATA_DISABLED", "").lower() == "true"
    if os.environ.get("AWS_ACCESS_KEY_ID") or not (has_profiles or is_metadata_disabled):
        return {}

    from botocore.credentials import RefreshableCredentials
    from botocore.exceptions import BotoCoreError
    from botocore.session import Session

    def fetch_keys() -> dict[str, Any]:
        lifetime_seconds = _AWS_KEY_LIFETIMES_SECONDS[0]
        if isinstance(source, RefreshableCredentials):
            keys = source.get_frozen_credentials()
            lifetime_seconds = next(filterfalse(source.refresh_needed, _AWS_KEY_LIFETIMES_SECONDS), 0)
        else:  # Only a new session reads rotated keys.
            keys = (Session().get_credentials() or source).get_frozen_credentials()
        return {
            "access_key_id": keys.access_key,
            "secret_access_key": keys.secret_key,
            "token": keys.token,
            "expires_at": datetime.now(UTC) + timedelta(seconds=lifetime_seconds),
        }

    try:
        source = Session().get_credentials()
    except BotoCoreError as error:
        raise OSError(f"cannot load AWS credentials: {error}") from None
    return {"skip_signature": True} if source is None else {"credential_provider": fetch_keys}


def choose_google_credentials(is_anonymous: bool) -> dict[str, Any]:
    """google-auth resolves workload identity federation and impersonation."""
    if is_anonymous:
        # A write ignores `skip_signature`, and would ask the metadata service for a token.
        return {"skip_signature": True, "credential_provider": lambda: {"token": "", "expires_at": None}}
    path = os.environ.get("GOOGLE_APPLICATION_CREDENTIALS", _GOOGLE_DEFAULT_PATH)
    if not _is_readable(path):
        return {}
    description = msgspec.json.decode(Path(path).expanduser().read_bytes(), type=dict[str, Any])
    if description.get("type") in ("service_account", "authorized_user"):
        return {}

    from google.auth import default, exceptions
    from google.auth.credentials import with_scopes_if_required
    from google.auth.transport.requests import Request
    from requests import Session
    from requests.adapters import HTTPAdapter
    from urllib3 import Retry

    def fetch_token() -> dict[str, Any]:
        retry = Retry(6, allowed_methods=None, status_forcelist=(429, 500, 502, 503, 504), backoff_factor=0.5)
        with Session() as session:
            session.mount("https://", adapter := HTTPAdapter(max_retries=retry))
            session.mount("http://", adapter)
            source.refresh(partial(Request(session), timeout=_TOKEN_TIMEOUT_SECONDS))
        return {"token": source.token, "expires_at": source.expiry.replace(tzinfo=UTC)}

    try:
        # With scopes, this call would also look up the project, which needs another host and permission.
        source, _ = default()
        source = with_scopes_if_required(source, ["https://www.googleapis.com/auth/cloud-platform"])
    except exceptions.GoogleAuthError as error:
        raise OSError(f"cannot load Google credentials: {error}") from None
    return {"credential_provider": fetch_token}


def choose_azure_credentials() -> dict[str, Any]:
    """After `az login`, its account comes before a managed identity, as in Azure's default chain."""
    profile_path = f"{os.environ.get('AZURE_CONFIG_DIR', '~/.azure')}/azureProfile.json"
    return {"use_azure_cli": True} if shutil.which("az") and _is_readable(profile_path) else {}


def _is_readable(path: str) -> bool:
    return os.access(os.path.expanduser(path), os.R_OK)  # noqa: PTH111
