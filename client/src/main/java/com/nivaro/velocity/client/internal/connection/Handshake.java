package com.nivaro.velocity.client.internal.connection;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ClientHello;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.transport.TlsHandlers;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Starts TLS on a new socket, and writes its HELLO with the credential. */
public final class Handshake {
    private final @Nullable BiFunction<String, Integer, SSLEngine> engineFactory;
    private final @Nullable String secret;
    private final Consumer<InetAddress> plaintextCheck;
    private final boolean sendsTime;

    /**
     * Creates the handshake of one client.
     *
     * @param engineFactory takes the host and the port; null without TLS
     * @param plaintextCheck throws {@code VelocityException} unless {@code secret} may go to an address without TLS
     * @param sendsTime whether nodes compare this machine's wall clock with cluster time
     */
    public Handshake(
            @Nullable BiFunction<String, Integer, SSLEngine> engineFactory,
            @Nullable String secret,
            Consumer<InetAddress> plaintextCheck,
            boolean sendsTime) {
        this.engineFactory = engineFactory;
        this.secret = secret;
        this.plaintextCheck = plaintextCheck;
        this.sendsTime = sendsTime;
    }

    /** Returns the time to send to a node, or {@link ClockFrames#NO_MILLIS}. */
    public long readWallMillis() {
        return sendsTime ? System.currentTimeMillis() : ClockFrames.NO_MILLIS;
    }

    /** Prepares the connected {@code channel}, and then writes the frame to {@code output}. */
    public void writeHello(Channel channel, InetSocketAddress address, Hello hello, ByteWriter output) {
        if (engineFactory == null) {
            plaintextCheck.accept(((InetSocketAddress) channel.remoteAddress()).getAddress());
        } else {
            SSLEngine engine = engineFactory.apply(address.getHostString(), address.getPort());
            channel.pipeline().addFirst(TlsHandlers.createClientHandler(engine));
        }
        new ClientHello(secret == null ? "" : secret, readWallMillis()).writeFrame(output, hello);
    }
}
