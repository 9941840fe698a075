package com.nivaro.velocity.engine.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class QueueAdmissionTest {
    private static final int MAX_WEIGHT = 256;

    private final QueueAdmission admission = new QueueAdmission(MAX_WEIGHT);
    private final ClientSession busySession = ByteWriter::new;
    private final ClientSession otherSession = () -> new ByteWriter(0);

    @Test
    void keepsABoundedReserveForSessionsWithLittleInTheQueue() {
        admitBusyRequest();

        assertThat(admission.hasRoom(busySession, MAX_WEIGHT - 1)).isTrue();
        assertThat(admission.hasRoom(busySession, MAX_WEIGHT)).isFalse();
        assertThat(admission.hasRoom(otherSession, MAX_WEIGHT)).isTrue();
        assertThat(admission.hasRoom(otherSession, MAX_WEIGHT + MAX_WEIGHT / 8)).isFalse();
    }

    @Test
    void countsNothingBelowHalfOfTheLimit() {
        Request request = new Request(busySession, 1, 0);

        assertThat(admission.admitRequest(request, 2, MAX_WEIGHT / 2 - 1)).isSameAs(request);
    }

    @Test
    void releasesARequestOnceWhenItIsAnsweredOrAbandoned() {
        Request first = admitBusyRequest();
        Request second = admitBusyRequest();

        first.answerEmpty();
        first.session().abandonRequest();
        assertThat(second.session().isClosed()).isFalse();
        assertThat(admission.hasRoom(busySession, MAX_WEIGHT)).isFalse();

        second.session().abandonRequest();
        assertThat(admission.hasRoom(busySession, MAX_WEIGHT)).isTrue();
    }

    private Request admitBusyRequest() {
        return admission.admitRequest(new Request(busySession, 1, 0), 2, MAX_WEIGHT / 2);
    }
}
