# Concurrent creations from images ended in `error`

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`cinder_image_copies_exceed_paid_limit.py`. Three of eight failed, because the copying host had no paid rate left.

## Cause

Each copy attaches its volume to one host at the full paid rate, and none waited.

## Fix

A copy that is refused for that reason waits for another copy to end. Forcing the attach would take the rate from that
host's tenants. If instances alone fill the host, which at first still failed, the volume has one paid I/O a second
during the copy and is attached with force, so it gets only spare capacity. The driver restores the rate afterwards, also
after its own restart.

## Test

`test_image_copies_that_exceed_the_hosts_paid_rate_take_turns`. It fails with the earlier driver, and so does
`test_image_is_copied_through_a_host_whose_paid_rate_is_taken`.
