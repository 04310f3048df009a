# Concurrent creations from images ended in `error`

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`cinder_image_copies_exceed_paid_limit.py`. Three of eight failed, because the copying host had no paid rate left.

## Cause

Each copy attaches its volume to one host at the full paid rate, and none waited.

## Fix

A copy that is refused for that reason waits for another copy to end. Forcing the attach would take the rate from that
host's tenants. If instances alone fill the host, the creation still fails, with the limit in its error.

## Test

`test_image_copies_that_exceed_the_hosts_paid_rate_take_turns`. It fails with the earlier driver.
