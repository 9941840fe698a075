package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.ClientTls;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.testkit.os.CpuSet;
import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where a run sends its traffic from and to.
 *
 * @param servers {@code host:port,...}
 * @param tls null for plaintext
 * @param credential null if the cluster needs none
 * @param threadFactoryByZone creates the threads of each client zone; if empty, every zone of the cluster gets clients
 *     on ordinary threads
 * @param progress receives one line per second
 * @param senderCpus each sender thread is pinned to one of them, together with its clients' I/O threads
 * @param progressSuffix is called at the end of each second, with its number, and returns the end of its line
 */
public record LoadOptions(
        String servers,
        @Nullable ClientTls tls,
        @Nullable Credential credential,
        Map<String, ThreadFactory> threadFactoryByZone,
        PrintStream progress,
        CpuSet senderCpus,
        IntFunction<String> progressSuffix) {
    public LoadOptions(
            String servers,
            @Nullable ClientTls tls,
            @Nullable Credential credential,
            Map<String, ThreadFactory> threadFactoryByZone,
            PrintStream progress) {
        this(servers, tls, credential, threadFactoryByZone, progress, CpuSet.UNPINNED, _ -> "");
    }

    public LoadOptions withSenderCpus(CpuSet cpus) {
        return new LoadOptions(servers, tls, credential, threadFactoryByZone, progress, cpus, progressSuffix);
    }

    public LoadOptions withProgressSuffix(IntFunction<String> suffix) {
        return new LoadOptions(servers, tls, credential, threadFactoryByZone, progress, senderCpus, suffix);
    }
}
