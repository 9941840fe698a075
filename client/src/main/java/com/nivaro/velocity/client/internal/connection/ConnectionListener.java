package com.nivaro.velocity.client.internal.connection;

import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.Welcome;
import java.net.InetSocketAddress;
import java.util.List;

/** Receives the events of connections, on the I/O thread. */
public interface ConnectionListener {
    /** The name of a seed {@code address} has {@code addressCount} addresses. */
    void addSeeds(InetSocketAddress address, int addressCount);

    /** Returns whether {@code connection} can carry requests. */
    boolean acceptWelcome(Connection connection, Welcome welcome);

    void onReady(List<PartitionOwner> owners);

    boolean hasReadyConnection(int nodeId);

    void onCredentialRefused(VelocityException refusal);

    /** {@code connection} has buffered output. */
    void requestFlush(Connection connection);

    /** Announces that the responses to the first {@code count} of {@code ids} follow. */
    void prefetchRequests(long[] ids, int count);

    void onResponse(Connection connection, ByteReader response);

    /** A node has reported that this machine's wall clock differs from cluster time by {@code differenceMillis}, which is not 0. */
    void onClockDifference(long differenceMillis);

    void updateOwner(PartitionOwner owner);

    void receiveLayout(ByteReader frame);

    /** Returns the version of the schema in {@code frame}. */
    long receiveSchema(ByteReader frame);

    void onUnresponsive(Connection connection);

    void onDisconnected(Connection connection);

    /** Called when the result of {@link Connection#suspectsNode} has changed. */
    void updateSuspicions();
}
