# An abandoned CSI unpublish detached a later publication

An independent tester (a model; part: drivers) found it. Script: `csi_late_unpublish_fences_live_volume`, also with
`--publish`.

A controller that was cut off during the call completed it after the partition, when another controller had published
the volume again.

**Cause.** The plugin ignored the call's cancellation, and repeated `BindCommand` for 100 s. The binding was therefore
newer than the request.

**Fix.** The client sends no request once its caller has left, except the one that ends the command. A command that was
sent earlier has a binding from before the cancellation, which fences it.

**Test.** `test_call_has_no_effect_after_its_caller_has_left`.

**Cost.** A call that needs longer than its caller's timeout makes progress only through the caller's retries.
