# A clone read an image's legacy layer after its conversion

After a conversion had ended and one storage node had lost its device, a converted clone got an I/O error: `lacks a complete frozen replica`.
Its reader still had the image's root from before the conversion. It reloaded a root only after "not found", and this read
failed with "corruption". It now also reloads after that error if its root has a legacy layer.

`test_status_names_the_node_that_the_freeze_waits_for` failed in two of two runs on a busy machine before the fix. It depends on
the clone's host loading the image's root before the image is converted; no test forces that order.
