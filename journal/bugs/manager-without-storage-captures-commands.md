# A manager that could not reach a command's nodes kept the command

**Found by** an independent tester (a model) of the core, with `manager_without_storage_captures_commands.py`, also with `--host`. With the first of three managers cut off from the storage nodes or from
one host, creations, snapshots, attaches and destages failed for as long as that lasted. `status` asked another manager, and said `ok`.

**Cause.** A client changes managers only after `UNAVAILABLE`, and only queries checked for a partial view.

**Fix.** Every 2 s, each unfinished command pings its volumes' lease holders and seven storage nodes. It ends with `UNAVAILABLE` if another manager reaches a silent holder, or if at most half of the
storage nodes answer and another manager reaches one of the rest. An attach makes the same check when its host does not answer.

**Rejected.** Leaving for any silent storage node: if each manager lacks one link, no long command would finish.

**Test.** `CommandsLeaveAManagerThatIsCutOffFromTheirNodes` failed before, and both forms of the script pass.

**Cost and limit.** Each command first loses about 4 s at the cut-off manager, and `status` still does not name that manager.
