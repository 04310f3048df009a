# An interrupted image copy left its volume with one paid IOPS

**Found by** an independent tester (a model) of the clients, with `interrupted_image_copy_keeps_one_iops.py`. The fix that lets a copy use a full host's spare capacity had caused it.

Only a local variable recorded that the rate was lowered, and Cinder calls `clear_download` for no reimage. The volume's admin metadata now records it first, and the next call restores the rates
of the volume's type. An affected volume gets them from a retype or an extension.

`test_next_call_restores_the_rates_that_an_interrupted_copy_lowered` failed before. There is no cost.
