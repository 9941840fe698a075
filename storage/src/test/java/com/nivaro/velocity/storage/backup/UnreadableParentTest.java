package com.nivaro.velocity.storage.backup;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.Directories;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnreadableParentTest {
    private static final int UNPRIVILEGED_USER_ID = 65_534;

    @Test
    void locksATargetWhoseParentCannotBeListed(@TempDir Path parent) throws Throwable {
        // This loads the classes, which the unprivileged user may be unable to read.
        new BackupTarget(parent.resolve("other")).lockTarget().close();
        Directories.listChildren(parent);
        Path target = Files.createDirectory(parent.resolve("backups"));
        Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rwxrwxrwx"));
        Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("-wx--x--x"));
        Linker linker = Linker.nativeLinker();
        // Root ignores permissions. The call changes only this thread, and nothing for another user.
        MethodHandle setFileUser = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setfsuid"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));

        int previousUserId = (int) setFileUser.invoke(UNPRIVILEGED_USER_ID);
        Exception listingFailure = null;
        try {
            new BackupTarget(target).lockTarget().close();
            try {
                Directories.listChildren(parent);
            } catch (AccessDeniedException failure) {
                listingFailure = failure;
            }
        } finally {
            setFileUser.invoke(previousUserId);
            Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));
        }

        assertThat(listingFailure).as("the refusal to list the parent").isNotNull();
        assertThat(target.resolve("lock")).exists();
    }
}
