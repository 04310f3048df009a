# A manager certificate from an intermediate authority stopped all attaches

Found by an independent tester (a model), whose part was "environment". The script is `chained_manager_certificate_stops_io.py`.
TLS and `--check` accepted the certificate, but no capability verified.

## Cause

A signature carried only the signer's own certificate. The reload check and the expiry report ignored the
intermediates too.

## Fix

All three use the chain. A signature includes it only if the trusted authorities alone do not verify the
certificate, so signatures that worked before are unchanged.

## Test

`test_manager_certificate_may_come_from_an_intermediate_authority`. On the released binary its attach times out.

## Costs and alternatives

None. The test first issued the intermediate from the cluster's own authority, and the TLS handshake refused that
chain, so it failed in its setup. It now creates a root.
