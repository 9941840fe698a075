package com.nivaro.velocity.peers.aeron;

/**
 * The layout of messages, in native byte order. A request and a snapshot message are a header and charges. A response
 * is the request's sequence number and one result per charge, in the same order.
 */
final class BatchFormat {
    /** In a snapshot, this field holds the time up to which charges have expired. */
    static final int SEQUENCE_OFFSET = 0;

    static final int BASE_TIME_OFFSET = 8;
    static final int REQUEST_HEADER_BYTES = 16;

    static final int ID_HIGH_OFFSET = 0;
    static final int ID_LOW_OFFSET = 8;
    static final int CARD_OFFSET = 16;
    static final int MERCHANT_OFFSET = 24;
    static final int AMOUNT_OFFSET = 32;

    /** Milliseconds after the base time. A stored charge ends before this field. */
    static final int TIME_DELTA_OFFSET = 36;

    static final int CHARGE_BYTES = 40;

    static final int RESPONSE_HEADER_BYTES = 8;
    static final int COUNT_OFFSET = 0;
    static final int SPEND_OFFSET = 4;
    static final int RESULT_BYTES = 12;

    /** The count of a charge whose time is too far in the future, or whose id is stored with another body. */
    static final int REJECTED_COUNT = -1;

    static final int MAX_MESSAGE_BYTES = 1 << 16;

    private BatchFormat() {}

    static int getChargeOffset(int index) {
        return REQUEST_HEADER_BYTES + index * CHARGE_BYTES;
    }

    static int getResultOffset(int index) {
        return RESPONSE_HEADER_BYTES + index * RESULT_BYTES;
    }

    static int getChargeCount(int requestBytes) {
        return (requestBytes - REQUEST_HEADER_BYTES) / CHARGE_BYTES;
    }
}
