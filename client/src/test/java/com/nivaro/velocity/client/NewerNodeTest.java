package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.FrameType;
import org.junit.jupiter.api.Test;

/** The client against a node of a later release. */
final class NewerNodeTest extends FakeClusterFixture {
    private static final int UNKNOWN_CODE = 200;

    @Test
    void skipsUnknownFramesAndTrailingMembers() {
        cluster.handler = request -> {
            sendUnknownFrame(request);
            sendRefusal(request, ErrorCode.IDENTITY_CONFLICT.getWireCode());
        };

        assertFailure(startAppend(), ErrorCode.IDENTITY_CONFLICT, "the cause");
    }

    @Test
    void reportsAnUnknownErrorCodeAsAnUnknownOutcomeWithItsMessage() {
        cluster.handler = request -> sendRefusal(request, UNKNOWN_CODE);

        assertFailure(startShortAppend(), ErrorCode.OUTCOME_UNKNOWN, "the cause", "error code 200");
    }

    private static void sendUnknownFrame(FakeRequest request) {
        FakeNode.sendFrame(request.socket(), FrameType.PING, writer -> {
            writer.getArray()[Integer.BYTES] = (byte) UNKNOWN_CODE;
            writer.writeString("body");
        });
    }

    private static void sendRefusal(FakeRequest request, int wireCode) {
        FakeNode.sendFrame(
                request.socket(),
                FrameType.RESPONSE,
                writer -> writer.writeVarLong(request.id())
                        .writeByte(wireCode)
                        .writeString("the cause")
                        .writeVarLong(NodeAddress.NO_NODE)
                        .writeVarLong(0)
                        .writeString("trailing member"));
    }
}
