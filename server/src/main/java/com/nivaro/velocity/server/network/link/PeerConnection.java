package com.nivaro.velocity.server.network.link;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameBuffer;
import com.nivaro.velocity.server.network.FrameHandler;
import com.nivaro.velocity.server.network.peer.FailureDetector;
import io.netty.channel.Channel;

/** An incoming connection from a shard of another node. */
public final class PeerConnection extends FrameHandler {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private final Shard shard;
    private final FailureDetector detector;

    public PeerConnection(Channel channel, FrameBuffer frames, Shard shard, FailureDetector detector) {
        super(channel, frames, MAX_FRAME_BYTES);
        this.shard = shard;
        this.detector = detector;
    }

    @Override
    protected void onInput() {
        detector.recordBytes();
    }

    @Override
    public void receiveFrame(ByteReader frame) {
        detector.recordInput();
        shard.receivePeerFrame(frame);
    }
}
