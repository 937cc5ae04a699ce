"""An Ed25519 key that stays in a PKCS#11 token, such as an HSM. A `*.pkcs11` file refers to it."""

import getpass
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, cast

import msgspec
import tomli_w

from egressgate.errors import FormatError, InputError, VerificationError
from egressgate.owner.files import require_absent_key_file, reserve_key_file
from egressgate.storage.files import read_bounded_text, write_file
from egressgate.tlog.ed25519 import KEY_SIZE_BYTES
from egressgate.tlog.keys import KeyType, MessageSigner, VerifierKey, parse_verifier_key
from egressgate.transport.config import Config, load_config, load_signing_key

if TYPE_CHECKING:
    import pkcs11

TOKEN_KEY_SUFFIX = ".pkcs11"

_OCTET_STRING_HEADER = bytes([0x04, KEY_SIZE_BYTES])
_TEST_MESSAGE = b"egressgate key test"  # Signed notes end with a newline, so this is no statement.
# Ed25519 signs a whole statement, not its hash, and some tokens limit the size. A usual roster has 2 to 3 kB.
MIN_SIGNED_SIZE_BYTES = 4096


class TokenConfig(Config, frozen=True, kw_only=True, omit_defaults=True):
    """Locates a key pair."""

    module_file: Path
    token_label: str
    key_label: str
    pin_file: Path | None = None  # None reads the PIN from the terminal.


class TokenKeyConfig(TokenConfig, frozen=True, kw_only=True):
    """The contents of a `*.pkcs11` file. None of it is secret."""

    verifier_key: str

    def __post_init__(self) -> None:
        try:
            key_type = parse_verifier_key(self.verifier_key).key_type
        except FormatError as error:
            raise ValueError(f"verifier_key is invalid: {error.detail}") from error
        if key_type != KeyType.ED25519:
            raise ValueError("verifier_key is a cosignature key; it must be an Ed25519 note key")


# A command asks for each PIN once. A refused PIN is never kept: repeating it would lock the token.
_accepted_pins: dict[tuple[Path, str], str] = {}


class TokenKey:
    """Construction does not access the token. Each signature uses a session of its own."""

    def __init__(self, config: TokenKeyConfig) -> None:
        self.config = config
        self.verifier = parse_verifier_key(config.verifier_key)

    def sign_message(self, message: bytes) -> bytes:
        with _open_session(self.config) as session:
            from pkcs11 import KeyType, Mechanism, ObjectClass, SignMixin

            key = session.get_key(ObjectClass.PRIVATE_KEY, KeyType.EC_EDWARDS, self.config.key_label)
            if not isinstance(key, SignMixin):
                raise InputError(f"{_describe_key(self.config)} does not have the attribute CKA_SIGN")
            signature = key.sign(message, mechanism=Mechanism.EDDSA)
        # `tlog.note` trusts a signer's own signatures, and the label may now belong to another key.
        try:
            self.verifier.verify_message(message, signature)
        except VerificationError:
            raise InputError(
                f"{_describe_key(self.config)} is not the private key of {self.config.verifier_key}"
            ) from None
        return signature

    def write_reference(self, path: Path) -> None:
        """Write a `*.pkcs11` file. Its paths are absolute, so that it can be moved."""
        table = msgspec.to_builtins(self.config, enc_hook=lambda file: str(file.absolute()))
        write_file(path, tomli_w.dumps(table).encode(), is_secret=True)

    def check_signing(self, statement_size_bytes: int = 0) -> None:
        """Call before a log depends on this key: a key that cannot sign a roster cannot be rotated."""
        self.sign_message(_TEST_MESSAGE)  # Any other failure is reported with its own cause.
        size_bytes = max(statement_size_bytes, MIN_SIGNED_SIZE_BYTES)
        try:
            self.sign_message(_TEST_MESSAGE.ljust(size_bytes))
        except InputError as error:
            raise InputError(
                f"the token must sign statements of {size_bytes} bytes, and signs only shorter ones: {error}"
            ) from None


def link_token_key(path: Path, name: str, token: TokenConfig) -> str:
    """Write the new file `path`, which refers to an existing key pair, and return its verifier key."""
    if path.suffix != TOKEN_KEY_SUFFIX:
        raise InputError(f"the name of {path} must end with {TOKEN_KEY_SUFFIX}")
    require_absent_key_file(path)
    try:
        verifier = VerifierKey(name, KeyType.ED25519, _read_public_key(token))
    except FormatError as error:
        raise InputError(f"cannot use {_describe_key(token)}: {error.detail}") from error
    config = TokenKeyConfig(
        module_file=token.module_file,
        token_label=token.token_label,
        key_label=token.key_label,
        pin_file=token.pin_file,
        verifier_key=verifier.encode(),
    )
    key = TokenKey(config)
    key.check_signing()
    with reserve_key_file(path):
        key.write_reference(path)
    return config.verifier_key


def load_token_key(path: Path) -> TokenKey:
    if path.suffix != TOKEN_KEY_SUFFIX:
        raise InputError(f"{path} is not a {TOKEN_KEY_SUFFIX} file; `egressgate policy link-key` writes one")
    return TokenKey(load_config(path, TokenKeyConfig))


def load_message_signer(path: Path) -> MessageSigner:
    """Return the key of a `*.pkcs11` file, or of a file that holds the private key itself."""
    return load_token_key(path) if path.suffix == TOKEN_KEY_SUFFIX else load_signing_key(path)


def _read_public_key(token: TokenConfig) -> bytes:
    with _open_session(token) as session:
        from pkcs11 import Attribute, KeyType, ObjectClass

        key = session.get_key(ObjectClass.PUBLIC_KEY, KeyType.EC_EDWARDS, token.key_label)
        point = cast(bytes, key[Attribute.EC_POINT])
    # Some tokens, such as SoftHSM, wrap the point in a DER OCTET STRING.
    return point if len(point) == KEY_SIZE_BYTES else point.removeprefix(_OCTET_STRING_HEADER)


@contextmanager
def _open_session(config: TokenConfig) -> Iterator["pkcs11.Session"]:
    """Log in once. Every failure is an `InputError`, which no caller retries."""
    try:
        import pkcs11
    except ImportError:
        raise InputError("a key in a PKCS#11 token needs the package's extra: egressgate[pkcs11]") from None
    causes: dict[type[Exception], str] = {
        pkcs11.NoSuchToken: f"the module {config.module_file} has no token with that label",
        pkcs11.MultipleTokensReturned: "several tokens have that label",
        pkcs11.NoSuchKey: "the token has no Ed25519 key pair with that label",
        pkcs11.MultipleObjectsReturned: "several keys have that label",
        pkcs11.PinIncorrect: "the PIN is incorrect, and repeated failures may lock the token",
        pkcs11.PinLocked: "the PIN is locked",
    }
    token_id = (config.module_file, config.token_label)
    try:
        token = pkcs11.lib(str(config.module_file.absolute())).get_token(token_label=config.token_label)
        pin = _accepted_pins.pop(token_id, None) or _read_pin(config)
        with token.open(user_pin=pin) as session:
            _accepted_pins[token_id] = pin
            yield session
    except pkcs11.PKCS11Error as error:
        cause = causes.get(type(error), f"the module {config.module_file} failed with {error!r}")
        raise InputError(f"cannot use {_describe_key(config)}: {cause}") from None


def _read_pin(config: TokenConfig) -> str:
    try:
        pin = _prompt_for_pin(config) if config.pin_file is None else _read_pin_file(config.pin_file)
    except (EOFError, UnicodeError):  # The text of a UnicodeError quotes a byte of the PIN.
        pin = ""
    if not pin or not pin.isprintable():
        raise InputError(f"the PIN of token {config.token_label!r} must be one non-empty line of UTF-8 text")
    return pin


def _prompt_for_pin(config: TokenConfig) -> str:
    if not sys.stdin.isatty():  # `getpass` would read a pipe, or wait on the terminal behind a script.
        raise InputError(f"token {config.token_label!r} needs a PIN: use a terminal, or set pin_file")
    return getpass.getpass(f"PIN of token {config.token_label!r}: ")


def _read_pin_file(path: Path) -> str:
    # No message quotes `path`, in case the PIN itself was given in its place.
    try:
        is_public = path.stat().st_mode & stat.S_IRWXO
        text = read_bounded_text(path, "PIN file")
    except (OSError, InputError):
        raise InputError("pin_file does not name a readable file of at most 1 MiB") from None
    if is_public:
        raise InputError("every user can access pin_file; change the PIN, and set the file's mode to 0600")
    return text.rstrip("\n")


def _describe_key(config: TokenConfig) -> str:
    return f"the key {config.key_label!r} of token {config.token_label!r}"
