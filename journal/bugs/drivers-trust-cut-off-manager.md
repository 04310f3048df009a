# The drivers took a cut-off manager's status for the cluster's

An independent tester (a model; part: drivers) found it. Script: `cut_off_manager_stops_cinder_creations`.

They reported a capacity of zero, so Cinder's scheduler refused every volume.

**Cause.** The Python client ignored `has_partial_view`, which the command line's client follows.

**Fix.** It repeats such a query on the other managers. If none has a complete view, the capacity is an error.

**Test.** `test_capacity_never_comes_from_a_cut_off_manager`.

**Cost.** None.
