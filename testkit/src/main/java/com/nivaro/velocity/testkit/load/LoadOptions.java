package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.ClientTls;
import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Where a run sends its traffic from and to.
 *
 * @param servers {@code host:port,...}
 * @param tls null for plaintext
 * @param threadFactoryByZone creates the threads of each client zone; if empty, every zone of the cluster gets clients
 *     on ordinary threads
 * @param progress receives one line per second
 */
public record LoadOptions(
        String servers,
        @Nullable ClientTls tls,
        Map<String, ThreadFactory> threadFactoryByZone,
        PrintStream progress) {}
