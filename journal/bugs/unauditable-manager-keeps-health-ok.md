# A manager that refused every command reported the health `ok`

**Found by** an independent tester (a model) of the operator's tools, with `unauditable_manager_keeps_health_ok.py`.

A manager runs no command while it cannot write its audit lines, but only commands checked that. Its `status` and its metrics now have that problem, and are `degraded`.
With several managers, each reports only its own log, so the metrics of all are needed to see it.

`test_manager_with_a_full_log_pipe_runs_no_command` failed before, and the script passes. Three tests had waited for the health `ok` in that state; they now wait
until this is the only problem. A query can wait up to 1 s for the log.
