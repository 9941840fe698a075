package com.nivaro.velocity.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.archive.ArchiveModel.Defect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The system properties {@code model.objects}, {@code model.clusters} and {@code model.changes} widen the bounds. */
final class ArchiveModelTest {
    @Test
    void paysNoRefundTwice() {
        ArchiveModel.Result result = exploreStates(Defect.NONE, 6, false);
        System.out.println(result);
        assertThat(result.trace()).isEmpty();
        assertThat(result.resumedCount()).isPositive();
    }

    @Test
    void paysNoRefundTwiceAfterACopyOrADamagedOrMissingTail() {
        ArchiveModel.Result result = exploreStates(Defect.NONE, 6, true);
        System.out.println(result);
        assertThat(result.trace()).isEmpty();
        assertThat(result.resumedCount()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void paysARefundTwiceWithoutAnyOneRule(Defect defect) {
        ArchiveModel.Result result = exploreStates(defect, 8, defect.needsFaults());
        System.out.println(defect + ": " + result);
        assertThat(result.trace()).isNotEmpty();
    }

    private static ArchiveModel.Result exploreStates(Defect defect, int objectCount, boolean hasFaults) {
        return new ArchiveModel(
                        defect,
                        Integer.getInteger("model.objects", objectCount),
                        Integer.getInteger("model.clusters", hasFaults ? 2 : 3),
                        Integer.getInteger("model.changes", 1),
                        hasFaults)
                .exploreStates();
    }
}
