# A URL was taken for a relative path

**Problem.** `backup s3://bucket/path` printed `status: complete`, and had written to `./s3:/bucket/path` on the machine whose loss the backup was meant to survive.

**Fix.** `LocalPaths.parsePath` refuses a value whose first segment ends with a colon. The command line registers it for the type `Path`, so a new option cannot forget it, and the
node's configuration calls it for every path. Matching only `scheme://` would have missed `s3:/bucket`, which remains after a script normalizes the URL, and `host:/directory`.
`./s3:/bucket` stays valid, so that such backups can be rescued.

That first rule missed `user@host:backups` and `remote:bucket/path`, the forms of scp and rclone: the first again gave a complete backup in a local directory. Now every colon in the first segment is refused, unless a digit follows
and no `@` precedes it, because names with a time are ordinary.

**Tests.** The eight cases of `PathArgumentsTest.refusesAUrl` failed first. **Cost:** none.
