package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ClientHello;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** The binary protocol on a blocking socket, for tests that misbehave in ways that the Java client cannot. */
public final class RawConnection {
    private RawConnection() {}

    public static ByteWriter createClientHello() {
        return createClientHello("", 0);
    }

    public static ByteWriter createClientHello(String credential, int shardIndex) {
        ByteWriter writer = new ByteWriter();
        new ClientHello(credential, ClockFrames.NO_MILLIS).writeFrame(writer, new Hello(Hello.Role.CLIENT, shardIndex));
        return writer;
    }

    public static Socket openSocket(int port, ByteWriter firstBytes) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write(firstBytes.toByteArray());
        return socket;
    }

    /** Returns the next frame that is not a {@code CLOCK}. */
    public static ByteReader readFrame(Socket socket) throws IOException {
        ByteReader frame = readAnyFrame(socket);
        while (FrameType.CLOCK.isTypeOf(frame)) {
            frame = readAnyFrame(socket);
        }
        return frame;
    }

    public static ByteReader readAnyFrame(Socket socket) throws IOException {
        int length = new ByteReader(socket.getInputStream().readNBytes(Integer.BYTES)).readInt();
        return new ByteReader(socket.getInputStream().readNBytes(length));
    }

    /** Returns the next response, positioned at its status. */
    public static ByteReader readResponse(Socket socket) throws IOException {
        ByteReader frame = readFrame(socket);
        for (FrameType type = FrameType.read(frame); type != FrameType.RESPONSE; type = FrameType.read(frame)) {
            assertThat(type)
                    .isIn(
                            FrameType.OWNER_CHANGED,
                            FrameType.LAYOUT_CHANGED,
                            FrameType.SCHEMA_CHANGED,
                            FrameType.SUSPECTS_CHANGED);
            frame = readFrame(socket);
        }
        frame.readVarLong();
        return frame;
    }
}
