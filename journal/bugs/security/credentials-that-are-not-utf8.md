# A credentials file that was not UTF-8 was called unreadable

- **Found** by an independent test of the operator's tools.
- **How it showed.** After one Latin-1 character in a comment, `status` said `is missing or unreadable`, and the log named only an exception class.
- **Cause.** Java reports invalid text as an `IOException`.
- **Fix.** The file is `malformed`, and the message names the line (`TextFiles`).
- **Test.** `CredentialEncodingTest` failed before the fix.
- **Elsewhere.** The `credential` commands, and a node's configuration and schema files, now give the same message. `schema apply` and `secret_file` already named the cause.
- **Cost.** None.
