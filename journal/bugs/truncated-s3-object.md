# A truncated S3 object stopped all links into the archive

**Found by** reading the S3 back end against minio-go, and reproduced on three nodes with SeaweedFS.

**Symptom.** After one index object was cut to 10 bytes, a new trace got none of its 100 targets in 70 s, although they were in intact objects. `status` said `OK`.

**Cause.** The archive skips an object if its read gives `io.EOF`, as a short file does. S3 answers 416 for a range that starts beyond the object, and shortens one that ends there.
Both counted as an outage, so each pass that searched that period failed, until the object expired. A link whose target never arrived searches every period.
Conversely, a response without a `Content-Length` that ended before its first byte gave `io.EOF`, so an intact object was skipped for good.

**Fix.** `io.EOF` now means the end of the object in both back ends, and nothing else. The same run then had all targets after 20 s.
`TestReadBeyondTheEndOfAnS3ObjectGivesEOF` and `TestInterruptedS3ResponseDoesNotGiveEOF` fail without it.

## A permission that the start did not check

Every upload first reads its object, and proceeds only on 404. Amazon S3 answers 403 for a missing object unless the client has `s3:ListBucket`, which a policy can
restrict to listings of a prefix. With such answers a node started, and could never upload. The check of access now reads a missing object too. This ran only against a mock.
