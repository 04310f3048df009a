# A restore made no progress on a slow S3 link

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`slow_s3_link_makes_no_progress.py`. All 16 requests timed out at 71% of their pack, and started again.

## Cause

The timeout limited a request's total time.

## Fix

A request ends after 60 s without a byte. That time doubles at each expiry, because buffers hide an upload's progress. A
connection has 30 s. Status 307 and 308 are followed, and 501 and 507 are final.

## Test

`HttpClientTest`. It uses the new option, so it cannot run on 4020294; the script fails there.
`S3StoreTest.SlowResponseIsNotRequestedAgain` was seen to fail with the limit on the total time put back.
