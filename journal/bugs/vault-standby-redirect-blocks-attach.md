# A manager did not follow a standby Vault's redirect

Found by an independent tester (a model), whose part was other systems' bug reports. The script is
`vault_standby_redirect_blocks_attach.py`. It failed with status 307 for as long as that server was a standby.

## Cause

Any status but 200 was final.

## Fix

It follows up to three redirects to `https` addresses, and repeats 412, 429 and the 5xx of an election for 3 s.

## Test

`test_key_is_read_from_a_vault_that_redirects_throttles_and_is_slow`. It fails on 4020294.
