# A VolumeAttributesClass had no effect

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`csi_attributes_class_never_binds.py`. A claim with one stayed `Pending`, and a bound one kept its rate.

## Cause

The pinned provisioner and resizer knew only the beta API, behind a feature gate.

## Fix

The manifests pin provisioner 6.0.0 and resizer 2.0.0, which use the stable API. The script passes with both built from
their tags.

## Test

`test_sidecars_know_the_stable_api_of_volume_attributes_classes` only checks the pinned versions; the repository's tests
run no sidecar.
