# Decrypted manifests stayed in the temporary directory

An independent test of backups sent SIGTERM to `backup verify` of an encrypted target. Manifests with keys and field values stayed in `java.io.tmpdir`, and no later command deleted them.

`CheckpointLinks` made its own temporary directory, whereas only a `StagingDirectory` has the lock by which the next command recognizes an abandoned one. It now uses that class.
A shutdown hook also deletes the staging directories, so only SIGKILL leaves one for the next command. A deletion removes the lock file last: a kill in between used to leave files that no command would touch.

`export --backup` had the same mistake: it decrypts every stream into the directory of its partial file, which a signal leaves for a resumption. That is now a staging directory too.

`StagingDirectoryTest` shows both. There is no cost.
