# Forked processes shared keys, and a revocation missed its device

> Secrets came from a generator that survives `fork`, and signing commands trusted the register alone.

| how it showed | cause | fix | case in `safety/` |
|---|---|---|---|
| Four children of one Python process enrolled devices with one private key, API token and bundle salt. | `rand::random` does not reseed after `fork`. | `system_random.rs` asks the system for keys, tokens, salts, nonces, writer seeds, lineages and indexes. | `forked_processes_enroll_equal_keys` |
| `revoke engine-12` succeeded, and a delegate's spare of that name kept syncing. | Names were looked up only in the register. | `DeviceResolver` adds the node's devices. The name of a revoked device is an error while a delegate exists, after the revocation has been repeated. | `revoke_by_name_misses_delegated_spare`, `signing_command_guesses_device` |
| `revoke --delegate` from a restored directory rotated no key. | A member without a record counted as not revoked. | `LockedAuthority::is_revoked` also reads the delegates' ranges. | `revoked_delegate_keeps_grant` |
| `revoke` from a restored directory failed to rotate if that lacked a remaining member. | Renewals took public keys only from the register. | They also take the key in the member's signed grant. | `restored_register_prevents_rotation` |

**Cost.** One system call for each sealed value without a `request_id`, and for each generated item id.

**Left.** `rand::random` remains for the names of temporary files and for jitter. If both the fleet directory and the node lack a device's grant, `revoke` cannot rotate its key: repeat it through a current node.
`grant` knows of a revocation that a restored directory lacks only through an archive. Listing signed revocations in `GET /v1/statements`, and rotating in `grant` too, would narrow both.
