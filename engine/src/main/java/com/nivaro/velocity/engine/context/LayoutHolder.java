package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.protocol.ClusterLayout;

/** The newest cluster map that a shard has been given. Peers may have an older or a newer one. */
public final class LayoutHolder {
    private ClusterLayout layout;

    public LayoutHolder(ClusterLayout layout) {
        this.layout = layout;
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    /** Returns whether {@code newLayout} was newer. */
    public boolean updateLayout(ClusterLayout newLayout) {
        boolean isNewer = newLayout.getVersion() > layout.getVersion();
        if (isNewer) {
            layout = newLayout;
        }
        return isNewer;
    }
}
