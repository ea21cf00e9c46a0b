# Misleading answers of the page and the commands

| Symptom | Cause | Fix |
|---|---|---|
| Without a quorum, the page said that its node did not answer. | Chromium's cache holds a request until an equal one is answered, and two status requests of 4 s exceeded the timeout of 6 s. | `cache: "no-store"` |
| Retry in Changes showed a shorter range, and Back another bucket. | The defaults were computed on each render, or left to the API after a failure. | A view writes its resolved default into the URL. |
| "First seen" preceded the deploy. | It was the bucket's start. | `first_arrival` |
| `cardinality` had no command for its largest cause. | Tag keys had none, and loops only above a tenth of the flows. | A report with any command has one for the largest cause. Always printing it, the first attempt, advised healthy clusters to drop a status key. |
| A rule merged half of the names with a base64url token. | Templates split words at `-` and `_`. | A template for tokens of one length |
| Most sample links of `late` led nowhere. | The samples are mostly repeats, which are forgotten after the lookback. | Only stored samples have a link. |

`test/interop/browser/navigation.js` and `test/lookup_messages_test.go` have the scenarios.
