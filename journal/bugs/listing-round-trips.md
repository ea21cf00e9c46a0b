# A listing read the pages of a link group one after another

**Found by** a developer, with seeds 41001236 and 41007200 of the simulation. They have a hub, pages of 20 members and a slow network.

**Symptom.** Listing a bucket with about 9,000 members took 17.7 s, and the simulation's client allows 15 s.

**Cause.** Each page of members took its own round trip, although the record's member count determines all their offsets.

**Fix.** A read requests up to eight pages of a group at once, as far as the node's read budget has spare memory. Pages of spans and of
unresolved links stay sequential, because each starts where the previous one ended, by bytes or by key.

**Test.** `TestBucketOfAHubIsListedAndExpires` failed without the fix. The simulation again gives each listing 15 s in every seed,
without an allowance for members.

**Cost.** Up to 8 MiB of spare read memory for a group of over 16,384 members.
