package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ClusterLayout;

/** The newest cluster map that a shard has been given. Peers may have an older or a newer one. */
final class LayoutHolder {
    private ClusterLayout layout;

    LayoutHolder(ClusterLayout layout) {
        this.layout = layout;
    }

    ClusterLayout getLayout() {
        return layout;
    }

    /** Returns whether {@code newLayout} was newer. */
    boolean updateLayout(ClusterLayout newLayout) {
        boolean isNewer = newLayout.getVersion() > layout.getVersion();
        if (isNewer) {
            layout = newLayout;
        }
        return isNewer;
    }
}
