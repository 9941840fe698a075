package com.nivaro.velocity.server.network;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.ClientHello;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.network.peer.NodeHello;
import com.nivaro.velocity.server.security.Caller;
import com.nivaro.velocity.server.security.Principal;
import com.nivaro.velocity.server.tls.NodeTls;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A connection whose HELLO has arrived. Any thread can answer or close it; the rest is for the acceptor's thread. */
public final class IncomingConnection {
    private static final String INITIALIZATION_OPERATION = "binary:INITIALIZATION";
    private static final long CREDENTIAL_CHECK_INTERVAL_MILLIS = 100;

    private final NetworkContext context;
    private final FrameHandler helloHandler;
    private final Channel channel;
    private final Runnable clientAdmission;

    IncomingConnection(NetworkContext context, FrameHandler helloHandler, Runnable clientAdmission) {
        this.context = context;
        this.helloHandler = helloHandler;
        this.clientAdmission = clientAdmission;
        channel = helloHandler.channel;
    }

    /** Returns the refusal of a {@code FOUNDING} HELLO by a node that is not empty. */
    public static VelocityException createClusterExistsError() {
        return new VelocityException(ErrorCode.IDENTITY_CONFLICT, "the cluster exists");
    }

    /** Returns the id of the sender, or throws {@link VelocityException} unless it is a node of this cluster. */
    public int authenticateNode(Hello hello, ByteReader rest) {
        int nodeId = context.hello().verifySender(hello.role(), rest);
        if (hello.role() == Hello.Role.PEER) {
            // A peer whose certificate is refused is running too, and accepted data loss must not give it up.
            context.peerMonitor().getDetector(nodeId).recordBytes();
        }
        if (context.tls() != null) {
            NodeTls.requireNodeCertificate(channel, context.view().getKnownNode(nodeId));
        }
        return nodeId;
    }

    /** Throws {@link VelocityException} unless {@code hello} holds the credential of an administrator. */
    public void authorizeInitialization(ClientHello hello) {
        Caller caller = authenticateCaller(hello.credential(), INITIALIZATION_OPERATION);
        context.security()
                .requireAccess(caller, Access.ADMINISTER_CLUSTER, Principal.ALL_STREAMS, INITIALIZATION_OPERATION);
        context.security().recordAdminAction(caller, INITIALIZATION_OPERATION, "");
    }

    /**
     * Throws {@link VelocityException} unless the credential that {@code ticket} is bound to is unchanged, and closes
     * the connection once it changes.
     */
    public void authorizeBackup(BackupTicket ticket) {
        Caller caller = context.security().authenticateTicket(ticket, channel.remoteAddress());
        Future<?> credentialCheck = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> {
                            if (!context.security().isCurrent(caller)) {
                                closeConnection();
                            }
                        },
                        CREDENTIAL_CHECK_INTERVAL_MILLIS,
                        CREDENTIAL_CHECK_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> credentialCheck.cancel(false));
    }

    /** Answers the HELLO, and closes the connection. */
    public void sendAnswer(Consumer<ByteWriter> bodyEncoder) {
        ByteWriter answer = new ByteWriter();
        Responses.writeAnswer(answer, 0, bodyEncoder);
        sendLastFrame(answer);
    }

    /** Refuses the HELLO without a log record, and closes the connection. */
    public void sendRefusal(VelocityException refusal) {
        ByteWriter answer = new ByteWriter();
        Responses.writeError(answer, 0, refusal.getCode(), String.valueOf(refusal.getMessage()));
        sendLastFrame(answer);
    }

    public void closeConnection() {
        channel.close();
    }

    /** Returns the authenticated caller, who counts against the node's limit of clients from now on. */
    public Caller admitClient(ClientHello hello) {
        Caller caller = authenticateCaller(hello.credential(), "binary:HELLO");
        clientAdmission.run();
        return caller;
    }

    public void startTransfer(Consumer<ChannelStreams> handler) {
        ChannelStreams streams = new ChannelStreams(channel, helloHandler.frames.takeRemainingBytes());
        channel.pipeline().replace(helloHandler, null, streams.createHandler());
        Sockets.sendBuffer(channel, NodeHello.createAcceptance());
        handler.accept(streams);
    }

    public Channel getChannel() {
        return channel;
    }

    /** Takes the channel off the acceptor's loop, and passes it to {@code adoption} with its buffered input. */
    public void releaseChannel(int readsPerIteration, BiConsumer<Channel, FrameBuffer> adoption) {
        channel.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(readsPerIteration);
        channel.deregister().addListener(deregistered -> {
            if (channel.isActive()) {
                // Until now this handler buffered the further TLS records of the read that held HELLO.
                channel.pipeline().remove(helloHandler);
                adoption.accept(channel, helloHandler.frames);
            }
        });
    }

    private Caller authenticateCaller(String secret, String operation) {
        return context.security()
                .authenticateCaller(secret.isEmpty() ? null : secret, channel.remoteAddress(), operation);
    }

    private void sendLastFrame(ByteWriter frame) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(frame.toByteArray())).addListener(ChannelFutureListener.CLOSE);
    }
}
