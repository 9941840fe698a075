package com.nivaro.velocity.server.network.exit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import java.io.File;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DescriptorTableTest {
    private FileDescriptor[] pipe;

    @BeforeEach
    void openPipe() throws Exception {
        assumeTrue(Epoll.isAvailable() && DescriptorTable.IS_SUPPORTED, "needs Linux 5.9");
        pipe = FileDescriptor.pipe();
    }

    @AfterEach
    void closePipe() throws Exception {
        if (pipe != null) {
            pipe[0].close();
            pipe[1].close();
        }
    }

    /** No other test uses the class, and the JDK's archive of shared classes lacks it. A failure ends the JVM. */
    @Test
    void loadsAJdkClassWithAPrivateTable() throws Exception {
        Class<?> loaded = callWithPrivateTable(() -> Class.forName("java.io.StringBufferInputStream", false, null));

        assertThat(loaded.getSuperclass()).hasToString("class java.io.InputStream");
    }

    @Test
    void closesOtherDescriptorsOnlyForItsThread() throws Exception {
        File keptLink = new File("/proc/thread-self/fd/" + pipe[0].intValue());
        File otherLink = new File("/proc/thread-self/fd/" + pipe[1].intValue());

        assertThat(callWithPrivateTable(keptLink::exists)).isTrue();
        assertThat(callWithPrivateTable(otherLink::exists)).isFalse();
        assertThat(otherLink.exists()).isTrue();
    }

    private <T> T callWithPrivateTable(Callable<T> task) throws Exception {
        DescriptorTable table = new DescriptorTable(pipe[0].intValue());
        FutureTask<T> result = new FutureTask<>(() -> {
            if (!table.unshareTable()) {
                throw new IllegalStateException("close_range failed");
            }
            return task.call();
        });
        Thread.ofPlatform().start(result);
        return result.get();
    }
}
