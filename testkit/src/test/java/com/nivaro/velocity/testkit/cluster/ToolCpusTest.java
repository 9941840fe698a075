package com.nivaro.velocity.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.os.CpuSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ToolCpusTest {
    @ParameterizedTest
    @CsvSource({
        "0-3, 0-3, '', 0-3",
        "0-7, 0-2, '', 3-7",
        "0-9, 0-1, 2-7, 8-9",
        "0-10, 0-2, 3-8, 9-10",
        "0-19, 0-2, 3-14, 15-19"
    })
    void givesEveryZoneEquallyManySenderCpus(String cpus, String delayLine, String senders, String otherThreads) {
        assertThat(ToolCpus.divideCpus(CpuSet.parseList(cpus)))
                .isEqualTo(new ToolCpus(
                        CpuSet.parseList(delayLine), CpuSet.parseList(senders), CpuSet.parseList(otherThreads)));
    }
}
