# The operator API stayed dead after the descriptors ran out

Found by an independent tester (a model), whose part was "environment". The script is
`admin_port_dead_after_descriptor_limit.py`. Idle connections without a certificate were enough to end it
until a restart.

## Cause

gRPC's listener accepts nothing after `accept4` has once failed with `EMFILE`, and it limits no connections.

## Fix

`GrpcListener` accepts the connections and hands them to gRPC. It retries after an error, logs it, and leaves
an eighth of the descriptors to the nodes and etcd. A handshake may take 10 s.

## Test

`test_operator_api_recovers_after_the_descriptors_ran_out`.

## Costs and alternatives

The port is now bound as the node port is, so `0.0.0.0` means IPv4 only.
