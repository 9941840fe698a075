package com.nivaro.velocity.server.threads;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/** Derives the JVM settings that depend on the heap's size, which follows the user's options or the container's limit. */
public final class HeapLimits {
    private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";

    private HeapLimits() {}

    /** Collections start near the soft limit, and the allocations during one must fit above it. */
    public static void setDefaultSoftLimit() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption.Origin origin = jvm.getVMOption(SOFT_LIMIT_OPTION).getOrigin();
        if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
            jvm.setVMOption(
                    SOFT_LIMIT_OPTION, Long.toString(Runtime.getRuntime().maxMemory() / 3 * 2));
        }
    }
}
