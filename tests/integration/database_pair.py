"""A workload that commits alternately to SQLite databases on two ext4 disks, and its checker.

Transaction N adds row N and moves one unit between two accounts, first on the first disk and then
on the second. So the only pairs of states that ever exist are (N, N) and (N, N - 1).
"""

import re
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from guest import Guest
from local_cluster import MIB, run_program

DISK_SIZE_BYTES = 32 * MIB
ACCOUNT_COUNT = 64
PAYLOAD_DIGIT_COUNT = 300
MOUNT_POINTS = ("/mnt/0", "/mnt/1")
JOURNAL_MODES = ("wal", "delete")
# It prints the statements of the transactions. sqlite3 prints N after both commits.
STATEMENT_SCRIPT = f"""
echo "ATTACH '/mnt/1/data/db' AS second;"
echo "PRAGMA main.synchronous = EXTRA; PRAGMA second.synchronous = EXTRA;"
echo ".once /dev/null"
echo "PRAGMA wal_autocheckpoint = 40;"
for number in $(seq 40000); do
  for schema in main second; do
    echo "BEGIN;
      INSERT INTO $schema.entries VALUES ($number, printf('%0{PAYLOAD_DIGIT_COUNT}d', $number));
      UPDATE $schema.accounts SET balance = balance - 1 WHERE id = $number % {ACCOUNT_COUNT};
      UPDATE $schema.accounts SET balance = balance + 1 WHERE id = $number / 3 % {ACCOUNT_COUNT};
      COMMIT;"
  done
  echo "SELECT $number;"
done
"""


def create_disk_image(image: Path, disk_index: int) -> None:
    """The file system also has the workload's programs, which the guest's initrd lacks."""
    with TemporaryDirectory() as directory:
        root = Path(directory)
        (root / "data").mkdir()
        with closing(sqlite3.connect(root / "data/db")) as database, database:
            database.execute(f"PRAGMA journal_mode = {JOURNAL_MODES[disk_index]}")
            database.execute("CREATE TABLE entries (number INTEGER PRIMARY KEY, payload)")
            database.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, padding)")
            database.executemany("INSERT INTO accounts VALUES (?, 0, zeroblob(1000))",
                                 [(index,) for index in range(ACCOUNT_COUNT)])
        program = "/usr/bin/sqlite3"
        for path in [program, *re.findall(r"/\S+", run_program("ldd", program).stdout)]:
            shutil.copy(path, root)
        (root / "statements.sh").write_text(STATEMENT_SCRIPT)
        run_program("/sbin/mkfs.ext4", "-q", "-b", 4096, "-d", root, image, DISK_SIZE_BYTES // 4096)


def start_commits(guest: Guest) -> None:
    for device, path in zip(("/dev/vda", "/dev/vdb"), MOUNT_POINTS):
        guest.run_command(f"mkdir {path} && mount -t ext4 -o discard,errors=panic {device} {path}")
    guest.run_command(
        "cd /mnt/0; echo 0 >/tmp/commits; touch /tmp/errors; sh statements.sh | "
        "./ld-linux-* --library-path . ./sqlite3 -bail data/db >>/tmp/commits 2>/tmp/errors &")


def get_commit_count(guest: Guest) -> int:
    """Returns the last transaction that both databases have confirmed."""
    return int(guest.run_command("! grep . /tmp/errors && tail -n 1 /tmp/commits"))


def recover_commit_count(image: Path) -> int:
    """Recovers `image` in place as after a power loss, and verifies all rows of its database."""
    run_program("/sbin/e2fsck", "-p", "-E", "journal_only", image)
    run_program("/sbin/e2fsck", "-f", "-n", image)
    with TemporaryDirectory() as directory:
        run_program("/sbin/debugfs", "-R", "rdump /data .", image, cwd=directory)
        with closing(sqlite3.connect(Path(directory, "data/db"))) as database:
            assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            entries = database.execute("SELECT * FROM entries ORDER BY number").fetchall()
            balances = database.execute("SELECT balance FROM accounts ORDER BY id").fetchall()
    expected_balances = [0] * ACCOUNT_COUNT
    for number, entry in enumerate(entries, start=1):
        assert entry == (number, f"{number:0{PAYLOAD_DIGIT_COUNT}}"), f"row {number} is wrong"
        expected_balances[number % ACCOUNT_COUNT] -= 1
        expected_balances[number // 3 % ACCOUNT_COUNT] += 1
    assert [row[0] for row in balances] == expected_balances, "a transaction is incomplete"
    return len(entries)


def verify_pair(images: list[Path], min_count: int, max_count: int) -> None:
    """The bounds are the results of get_commit_count() before and after the pair was captured."""
    first, second = counts = [recover_commit_count(image) for image in images]
    assert first - second in (0, 1), f"the pair commit_counts={counts} never existed"
    assert second >= min_count, f"commit_counts={counts} lack confirmed commit {min_count}"
    assert first <= max_count + 1, f"commit_counts={counts} are later than commit {max_count}"
