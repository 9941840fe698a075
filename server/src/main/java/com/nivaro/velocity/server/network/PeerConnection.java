package com.nivaro.velocity.server.network;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.protocol.ByteReader;
import io.netty.channel.Channel;

/** An incoming connection from a shard of another node. */
final class PeerConnection extends FrameHandler {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private final Shard shard;

    PeerConnection(Channel channel, FrameBuffer frames, Shard shard) {
        super(channel, frames, MAX_FRAME_BYTES);
        this.shard = shard;
    }

    @Override
    void receiveFrame(ByteReader frame) {
        shard.receivePeerFrame(frame);
    }
}
