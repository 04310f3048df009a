# Gaps of the S3 client, and leftovers of transfers

Independent testers (models) listed them by reading. Each test failed before its fix.

| Bug | Fix | Test |
|---|---|---|
| An outage of about 40 s failed a command after ten attempts | Once the server has answered, a request is repeated until `--timeout`, with a warning | `RequestOutlastsAnOutageOfAServerThatHasAnswered` |
| `Retry-After` was ignored | It is the minimum delay | `RetryWaitsAsTheServerAsks` |
| A bucket with Object Lock requires `Content-MD5` | Each write has it | `WriteHasTheDigestThatObjectLockRequires` |
| No proxy was used | S3 requests follow curl's variables; Vault's still do not | `RequestUsesTheProxyOfTheEnvironment` |
| A session token expired during a long command | Each attempt reads `AWS_SHARED_CREDENTIALS_FILE`, since nothing can change a process's environment | `ExpiredTokenIsReplacedFromTheCredentialsFile` |
| An import that was killed at its start left `qemu-nbd` | It gets a parent-death signal | `test_import_that_is_killed_before_it_connects_leaves_no_qemu_nbd` |
| An export failed for a file name above 229 bytes | The temporary file of a long name has its hash instead | `test_export_accepts_the_longest_file_name` |
| A fixed VHD was imported with its footer as data | The footer is checked like a header | `test_other_image_format_and_reserved_names_are_refused` |

The tests use a mock server, so Object Lock and a real token service were not run.

**Cost.** MD5 takes about 2 ms of CPU time for each MiB written. A server that fails one object for good delays the error until
`--timeout`. A machine with `https_proxy` needs `no_proxy` for a local server.
