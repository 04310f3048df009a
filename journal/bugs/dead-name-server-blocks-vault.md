# One dead name server cut the managers off from Vault

Found by an independent tester (a model), whose part was other systems' bug reports. The script is
`dead_name_server_blocks_vault.py`. Every read ended after 2 s, and the resolver asks its second server after 5 s.

## Cause

One short timeout covered the lookup, the handshake and the request, and each read began from nothing.

## Fix

A read has 14 s, and the loader keeps its client, so later reads reuse the address and the connection.

## Test

`test_key_is_read_from_a_vault_that_redirects_throttles_and_is_slow` has an answer after 3 s. On 4020294 it already
fails at the redirect. Only the script has a name server.

## Cost

A command that needs a silent Vault fails after 15 s instead of 2.5 s.
