# Commands that failed, or gave a wrong remedy

Found by model testers on b00fde79.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `status --wait` failed at once while its node started, and with it the restore procedure. | It returned every error. | It tolerates a closed port for 30 s, so a wrong address still fails. | `TestStatusWaitsForANodeThatStarts` |
| A token file in UTF-16, or with two lines, gave an error of the HTTP library. | Credentials had a decoder of their own, and no check. | They use the decoder of the other text files, and a token that is no header value names its file. | `TestTokenFileIsDecodedOrNamed` |
| With two nodes that are not drained, `status` said that copies are restored automatically. | The remedy did not count the nodes. | It names `node undrain` and a further node. | `TestCopiesAreRestoredOnlyWithEnoughNodes` |
