package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;

/** A write that a follower keeps until an owner has logged or refused it. */
record ForwardedWrite(FrameType type, Request request, byte[] body, long sendNanos) {
    /** Returns this write for a further attempt, after one that a former owner may have logged. */
    ForwardedWrite withUnknownAttempt() {
        Request repeated = new Request(
                new UnknownAttemptSession(request.session()),
                request.id(),
                request.startNanos(),
                request.deadlineNanos(),
                request.sample());
        return new ForwardedWrite(type, repeated, body, sendNanos);
    }

    private record UnknownAttemptSession(ClientSession session) implements ClientSession {
        @Override
        public boolean hasUnknownAttempt() {
            return true;
        }

        @Override
        public ByteWriter beginResponse() {
            return session.beginResponse();
        }

        @Override
        public ClientSession getConnection() {
            return session.getConnection();
        }

        @Override
        public boolean isClosed() {
            return session.isClosed();
        }

        @Override
        public void abandonRequest() {
            session.abandonRequest();
        }
    }
}
