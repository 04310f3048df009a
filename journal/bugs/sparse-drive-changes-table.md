# A sparse drive's size changed the group table, so `node abandon` never completed

**Found by.** An independent tester (a model) of the stripes. Script: `abandon_never_completes_on_sparse_drives`.

**Symptom.** While any file grew on the drives' file system, an idle cluster committed 20 to 34 versions of the table a second, and `node abandon` failed with a conflict until its timeout.

**Cause.** The drive's record copied a size that follows the file system. The command required an unchanged table across a poll of 2 s.

**Fix.** The record takes a new size only if it differs by an eighth, and `drive list` shows the reported one. The command now conflicts only if one of the abandoned drives changed during the poll.

The Cinder test compared a cached capacity with a later one on such drives, and once differed by 2%. Both figures were right, so its drives now fit their file system.

**Test.** `ChangingDrivesTest.OtherFilesOnTheFileSystemDoNotChangeTheTable`.
