# Every healthy flatten had the problem "flattening is stalled: ok"

**Found by** an independent tester (a model) of the operator's tools, with `healthy_flatten_is_reported_stalled.py`.

The job reported the message of its status, which is `ok` for success. It now reports only an error, and a commit of the next pass clears an earlier one. The conversion
uses the same job. The other reports that copy a status's message test it first.

`FlattenTest.CopyThatProgressesHasNoProblem` failed before, and the script passes. There is no cost.
