package com.nivaro.velocity.peers.hazelcast;

import com.hazelcast.config.SerializationConfig;

/** The ids of the classes that Hazelcast serializes without reflection. */
final class WireTypes {
    static final int FACTORY_ID = 1;
    static final int PROCESSOR_CLASS_ID = 1;
    static final int WINDOW_CLASS_ID = 2;

    private WireTypes() {}

    static void registerTypes(SerializationConfig config) {
        config.addDataSerializableFactory(
                FACTORY_ID, classId -> classId == PROCESSOR_CLASS_ID ? new AuthorizeProcessor() : new CardWindow());
    }
}
