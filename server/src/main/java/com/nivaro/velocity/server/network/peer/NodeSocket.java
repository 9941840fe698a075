package com.nivaro.velocity.server.network.peer;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.server.tls.NodeTls;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** Blocking connections to another node. */
public final class NodeSocket {
    private static final int MAX_CONNECT_TIMEOUT_MILLIS = 3000;

    private NodeSocket() {}

    /** Connects {@code channel}, which unlike a plain socket can be interrupted, and returns the socket to use. */
    public static Socket connectChannel(
            SocketChannel channel,
            InetSocketAddress address,
            NodeAddress node,
            @Nullable NodeTls tls,
            int timeoutMillis)
            throws IOException {
        Socket socket = channel.socket();
        socket.connect(address, Math.min(timeoutMillis, MAX_CONNECT_TIMEOUT_MILLIS));
        socket.setSoTimeout(timeoutMillis);
        socket.setTcpNoDelay(true);
        return tls == null ? socket : tls.secureSocket(socket, node);
    }

    /** Reads one frame, and cuts it off after {@code maxBytes}. */
    public static ByteReader readFrame(InputStream input, int maxBytes) throws IOException {
        int length = new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
        return new ByteReader(input.readNBytes(Math.clamp(length, 0, maxBytes)));
    }
}
