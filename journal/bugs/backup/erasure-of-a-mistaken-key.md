# An erasure of a card's number printed `erased` and left the card readable

An independent test of the manual erased a card's number under the scorer's schema, whose primary key is the account. The command printed `erased`, because any value can be erased, also one that has no data yet.

The answer now has `key_name` and `had_data`, and the command warns if that is false. The erasure's own command cannot know it: a key's old events are only on disk, and apply reads none.
The client therefore asks afterwards, with `READ_ERASED_KEY`, which looks at the key's state and aggregates and then searches its events. A listing before the erasure would have needed no new request, but the role `erase` may not list.
The node answers only for a key that was erased in the last 10 s. The role so learns nothing about other keys, and no purge has begun. If the search fails or takes two seconds, the field is absent.

`ErasureApiTest.namesTheKindOfKeyAndSaysWhetherItHadData` shows it. An erasure over HTTP or by the command takes one more read, or two for a key without aggregates; `VelocityClient.erase` takes none. The request is of feature level 4.
