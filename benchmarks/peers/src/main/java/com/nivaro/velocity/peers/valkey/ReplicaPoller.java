package com.nivaro.velocity.peers.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * A replica answers a request for its offset before its fsync, and reports the fsync only at the next request or after
 * 1 s. A WAIT that cannot succeed makes the primary send such a request about every millisecond.
 */
final class ReplicaPoller {
    private static final byte[] WAIT_COMMAND = "WAIT 2 1\r\n".getBytes(US_ASCII);

    private ReplicaPoller() {}

    /** Runs until the primary closes the connection. */
    static void pollReplica(InetSocketAddress primary) {
        try (Socket socket = new Socket(primary.getAddress(), primary.getPort())) {
            socket.setTcpNoDelay(true);
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            do {
                socket.getOutputStream().write(WAIT_COMMAND);
            } while (replies.readLine() != null);
        } catch (IOException exception) {
            System.err.printf("Stopped polling the replica of %s: %s%n", primary, exception);
        }
    }
}
