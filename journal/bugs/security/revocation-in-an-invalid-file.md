# A mistake in the credentials file kept revoked credentials working

**Found** by a review of the documented limits.

**Symptom.** An operator removes a credential, and another line of the file is invalid. The node kept all previous credentials, and only its status and log said so.

| Option | Result |
|---|---|
| Accept no credential while the file is invalid | Rejected. One typing mistake would stop all authorizations. |
| Use the valid lines | Rejected. A mistake in the scorer's line would stop the scorer. |
| **Apply what the file says about current credentials, except about those that an invalid line names** | Chosen. A file that is missing, [truncated](rejected-credentials-file.md) within a line, or invalid and without any current credential, changes nothing, because it shows no intent. |

**Test.** `CredentialStoreTest.appliesTheRevocationsOfAFileWithAMistakeInAnotherLine`.

**Cost.** None.

## Dead letters keep their card numbers

That stays. A dead letter is the record of the source topic, which has the same card number in the same Kafka cluster, so it shows nothing to a reader of that topic. It exists so that an operator can correct and resend the event.
A record that cannot be parsed has no known field to hash, and a copy without its payload would lose the event once the source's retention has passed. The operator must name the dead-letter topic; there is no default.
