package com.nivaro.velocity.engine.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.host.FakeShardHost;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowerSessionTest {
    private final FakeShardHost host = new FakeShardHost();
    private final FollowerSession session = new FollowerSession(host.createMessenger(), 0, 2, 1, 1);

    @Test
    void acceptsNoSequenceNumberThatMayHaveArrivedBefore() {
        assertThat(IntStream.of(0, 0, 2, 1, 3)
                        .filter(session::tryAcceptSequence)
                        .toArray())
                .containsExactly(0, 2, 3);
    }

    @Test
    void sendsOneReplyPerEntryAndOneForAllRefusals() {
        session.tryDelegateAnswer(0, 7, 0);
        session.tryDelegateAnswer(1, 7, 1);
        new Request(session, 2, 0).refuse(ErrorCode.OVERLOADED, "full");
        new Request(session, 3, 0).refuse(ErrorCode.OVERLOADED, "full");
        session.tryDelegateAnswer(4, 8, 0);
        session.sendReplies();
        session.sendReplies();

        assertThat(host.takeMessageTypes(2))
                .containsExactly(
                        PeerMessageType.LOGGED_WRITES, PeerMessageType.LOGGED_WRITES, PeerMessageType.REFUSED_WRITES);
    }
}
