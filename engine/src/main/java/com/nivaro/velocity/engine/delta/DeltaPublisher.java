package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a shard: once per tick it sends each subscriber one message with the announcements of all sources
 * here. It keeps nothing per pair of partitions, and repeats nothing unless it is asked to.
 */
final class DeltaPublisher {
    private final ShardContext context;
    private final List<DeltaSource> sources = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Subscriber[][] subscribersByDestination;
    private long nextTickNanos;

    DeltaPublisher(ShardContext context, long nowNanos) {
        this.context = context;
        subscribersByDestination = new Subscriber[context.getLayout().getPartitionCount()][0];
        nextTickNanos = nowNanos;
    }

    void addSource(DeltaSource source) {
        sources.add(source);
    }

    void removeSource(DeltaSource source) {
        sources.remove(source);
        source.subscriptions.forEach(progress -> progress.subscriber.subscriptions.remove(progress));
    }

    void receiveRequest(int fromNodeId, RoundRequest request, long nowNanos) {
        Subscriber subscriber = findSubscriber(fromNodeId, request.subscriberId());
        if (request.subscription() != null) {
            if (subscriber == null) {
                subscriber = new Subscriber(fromNodeId, request.subscriberId());
                subscribers.add(subscriber);
            }
            subscriber.expiryNanos = nowNanos + DeltaIntervals.SUBSCRIPTION_TIMEOUT_NANOS;
            updateSubscription(subscriber, request.subscription());
        }
        if (subscriber != null) {
            for (SubscriptionProgress progress : subscriber.subscriptions) {
                progress.addRound(request.round(), progress.source.requestRaftRound());
            }
        }
    }

    /** Sends what is due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (nowNanos < nextTickNanos) {
            return nextTickNanos;
        }
        removeExpiredSubscribers(nowNanos);
        for (DeltaSource source : sources) {
            source.writeAnnouncements(subscribersByDestination, nowNanos);
        }
        for (Subscriber subscriber : subscribers) {
            if (!subscriber.announcements.isEmpty()) {
                subscriber.sendAnnouncements(context.messenger());
                nextTickNanos = Instants.getNextMultiple(nowNanos, DeltaIntervals.getTickNanos(context.getLayout()));
            }
        }
        return Instants.NO_DEADLINE;
    }

    private @Nullable Subscriber findSubscriber(int nodeId, long id) {
        for (Subscriber subscriber : subscribers) {
            if (subscriber.id == id && subscriber.nodeId == nodeId) {
                return subscriber;
            }
        }
        return null;
    }

    private void updateSubscription(Subscriber subscriber, RoundRequest.Subscription subscription) {
        subscriber.ownedDestinations = subscription.ownedDestinations();
        boolean hasOtherDestinations = !subscriber.destinations.equals(subscription.destinations());
        if (hasOtherDestinations) {
            subscriber.destinations = subscription.destinations();
            updateRoutes();
        }
        BitSet missingSources = subscription.sources();
        subscriber.subscriptions.removeIf(progress -> {
            int partition = progress.source.partition;
            if (!missingSources.get(partition)) {
                return progress.source.subscriptions.remove(progress);
            }
            missingSources.clear(partition);
            if (hasOtherDestinations || subscription.summarySources().get(partition)) {
                progress.sentOffset = SubscriptionProgress.NEEDS_SUMMARY;
            }
            return false;
        });
        for (DeltaSource source : sources) {
            if (missingSources.get(source.partition)) {
                SubscriptionProgress progress = new SubscriptionProgress(source, subscriber);
                source.subscriptions.add(progress);
                subscriber.subscriptions.add(progress);
            }
        }
    }

    private void removeExpiredSubscribers(long nowNanos) {
        for (int index = subscribers.size() - 1; index >= 0; index--) {
            if (nowNanos > subscribers.get(index).expiryNanos) {
                subscribers
                        .remove(index)
                        .subscriptions
                        .forEach(progress -> progress.source.subscriptions.remove(progress));
                updateRoutes();
            }
        }
    }

    private void updateRoutes() {
        Arrays.fill(subscribersByDestination, new Subscriber[0]);
        for (Subscriber subscriber : subscribers) {
            subscriber.destinations.stream().forEach(destination -> {
                Subscriber[] routes = subscribersByDestination[destination];
                subscribersByDestination[destination] = Arrays.copyOf(routes, routes.length + 1);
                subscribersByDestination[destination][routes.length] = subscriber;
            });
        }
    }
}
