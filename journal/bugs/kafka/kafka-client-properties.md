# The connector dropped or misread Kafka properties

Found by an independent test against Kafka 4.4.0, apart from the last two rows.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A file with a byte order mark lost its first property, such as `group.id` | The mark became part of the name, and Kafka ignores unknown names | `TextFiles` drops it, and names a line that is not UTF-8 | Every connector of `KafkaConnectorTest` has such a file |
| The lag equalled the topic's size with a space after `group.id`, or with a variable | The consumer trims and resolves the value, and the admin client got the raw text | Everything uses the id that the consumer reports | The same |
| An added partition was unread for 295 s with a lag of 0, and then too late for `--decision` | `metadata.max.age.ms` is 5 minutes by default | The consumer always gets 5 s | `ConsumerLoopTest.noticesAnAddedPartitionBeforeItsRecordsAreLate` |
| OAuth failed with `NoClassDefFoundError` | kafka-clients needs Jackson 2 and jose4j, and declares neither. The tests of `cli` got both from the broker | Two runtime dependencies | `OAuthLoginTest`, with a mock identity provider |
| `acks=-1`, `False` and `EARLIEST` were refused | The raw text was compared | They are normalized | `acceptsEverySpellingOfTheRequiredSettings` |
| A misspelled property had no effect and no message | Kafka reports it only at level `INFO` | The connector logs its name | `listsThePropertiesThatNoKafkaClientKnows` |
| A misspelled optional member was dropped without a message | Other members are ignored by design | Each name is logged once, up to 200, with long numbers masked | `logsTheNameOfEachIgnoredMemberOnce` |

The unit tests failed before. An unknown property is not refused, because login modules and interceptors read their own.

The cost is 2.6 MB of jars, one metadata request every 5 s, and a hash lookup for each ignored member.
