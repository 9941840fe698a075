package com.nivaro.velocity.server.network;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.FrameBuffer;
import io.netty.channel.Channel;

/** An incoming connection from a shard of another node. */
final class PeerConnection extends FrameHandler {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private final Shard shard;
    private final SilenceDetector detector;

    PeerConnection(Channel channel, FrameBuffer frames, Shard shard, SilenceDetector detector) {
        super(channel, frames, MAX_FRAME_BYTES);
        this.shard = shard;
        this.detector = detector;
    }

    @Override
    void receiveFrame(ByteReader frame) {
        detector.recordInput();
        shard.receivePeerFrame(frame);
    }
}
