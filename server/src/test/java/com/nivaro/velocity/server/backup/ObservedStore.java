package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;

/** Creates a store of a directory in which a test can delay or fail the read of an object. */
final class ObservedStore {
    /** Runs before the object {@code name} is opened. */
    interface ReadListener {
        void observeRead(String name) throws IOException;
    }

    private ObservedStore() {}

    static ObjectStore createStore(Path root, ReadListener listener) {
        var store = new DirectoryStore(root);
        return (ObjectStore) Proxy.newProxyInstance(
                ObservedStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("openObject")
                            || method.getName().equals("readObject")) {
                        listener.observeRead((String) arguments[0]);
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException cause) {
                        throw cause.getCause();
                    }
                });
    }
}
