package com.nivaro.velocity.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IoErrorKindTest {
    @ParameterizedTest
    @CsvSource({
        "No space left on device, NO_SPACE",
        "While appending to file: /data/MANIFEST-000005: Disk quota exceeded, NO_SPACE",
        "Quota exceeded, NO_SPACE",
        "Input/output error, DEVICE_ERROR",
        "/data/window-1: Structure needs cleaning, DEVICE_ERROR",
        "/data/window-1: Too many open files, OTHER",
        "/Input/output error/window-1: Permission denied, OTHER",
        "Read-only file system, OTHER"
    })
    void classifiesAFailureByTheReasonOfItsCause(String message, IoErrorKind expected) {
        assertThat(IoErrorKind.classifyFailure(new IOException("wrapper", new IOException(message))))
                .isEqualTo(expected);
    }

    @Test
    void translatesADeviceErrorToDamageThatNamesTheFile() {
        assertThat(IoErrorKind.translateFailure(Path.of("/data/window-1"), new IOException("Input/output error")))
                .isInstanceOf(DamagedStoreException.class)
                .hasMessage("/data/window-1: Input/output error");
    }
}
