# Warnings about hosts hid those about guests (a regression)

An independent tester (a model) found it, whose part was the latest fixes. The script is `host_warnings_hide_hung_guest`.

**Cause.** The limit of 100 guest warnings counted all warnings, including [the one for each overcommitted host](host-accepts-more-than-its-cpus.md).

**Fix.** It counts only those of guests.

**Test.** `ManagerTest.WarningsOfHostsDoNotHideThoseOfGuests`.
