# With hosts in two racks, one failed cache device stopped its host's volumes

An independent tester (a model) found it in its part `leads`. The script is `failed_cache_stops_volume_in_two_racks`.
Reads and writes waited, although three working hosts in two racks ran.

**Cause.** A host knew only partners in other racks, so without its own device it found no second rack.

**Fix.** The managers also name up to three hosts of its own rack. One takes a copy if the local device has failed and the
partners leave no two racks, and the witness's role if no partner remains for it.

**Test.** `ThirdHostTest.HostOfTheOwnersRackReplacesItsFailedDeviceInTwoRacks`.
