# Keys in a PKCS#11 token

The owner's key is a site's root of trust, and the vendor key admits every site. Both were files. Detached signatures kept the owner's
key off the network, but still in a file, and did not cover the vendor key.

## Where the token is named

| Option | Result |
| --- | --- |
| A table in `owner.toml` and `operator.toml` | Rejected without building it. `site init` and `site join` run before `owner.toml` exists, a rotation needs two keys at once, and `policy sign` has no configuration. |
| An RFC 7512 URI on the command line | Rejected without building it. Its `pin-value` attribute invites the PIN into a command line. |
| A `*.pkcs11` file wherever a key file can be | Chosen. The signer already chose among key files by public key, so recovery and rotation needed no new path. |

The file holds the public key, so finding the right key needs no login, and a retired key's token need not be present.

## Traps

- `tlog.note` caches a signer's own signature as valid. A token whose label now names another key would have put an invalid signature in that
  cache, so each one is verified first.
- Rotating to a key that cannot sign loses the log for good. Creation and rotation make a test signature before they write anything.
- Plain `roster rotate-key owner` would have moved the root of trust from the token to a new file, in silence. It is refused.
- The first version wrote the file with `write_config`, whose relative paths break when it is copied elsewhere. Its paths are absolute.
- Tokens lock after a few wrong PINs, so only an accepted PIN is cached, and no token error has a type that callers retry.

The library is python-pkcs11, which has type annotations and Ed25519. No other was tried.
