# A missing terminal confirmed a deletion

Found by model testers on b00fde79. `echo n | flowdedup erase …` erased, and a shorter `config set --retention` in a script deleted, without `--yes`.
After a long stop, a longer retention was announced as a deletion, and asked.

**Cause.** `confirmDeletion` asked only on a terminal, and went on otherwise. `describeDeletion` compared the buckets' ages with the client's clock before it
compared the two retentions, although downtime ages no bucket.

**Fix.** Without a terminal or `--yes`, the command fails and changes nothing. It asks only for a retention below the effective one, which is the server's own
condition for its 428, and which `GET /api/v1/config` now gives as `effective_retention`.

**Cost.** Scripts that shorten the retention or erase need `--yes`.

**Test.** `TestConfigSetShowsWhatAShorterRetentionDeletes`.
