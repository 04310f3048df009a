# After a rotation of the authority, attached volumes needed a manager

Found by an independent tester (a model), whose part was "restore". The script is `rotation_needs_manager.py`.
With etcd stopped after the four documented steps, a read hung.

## Cause

A host kept capabilities that the old authority's manager had signed, and replaced one only after a denial.

## Fix

A host renews all its capabilities when it loads changed TLS files. The last change is in step 4, when every
manager has its new certificate, so the steps work in any order of machines.

## Test

`test_volume_needs_no_manager_after_the_authority_is_replaced`. On the released binary its read times out.

## Costs and alternatives

Each host thread reads its three TLS files once a second. Periodic renewal would have cost the managers
thousands of signatures a second at 70,000 volumes.
