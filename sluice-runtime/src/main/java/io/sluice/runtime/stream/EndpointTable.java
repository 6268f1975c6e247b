package io.sluice.runtime.stream;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The open endpoints of one direction, and the messages that wait for an endpoint to open.
 * Thread-safe.
 *
 * <p>A message for an unknown channel is early or late. Channels whose late messages are expected
 * are remembered, so those are dropped at once. Both records expire after one to two calls of
 * {@link #expireRecords}; a channel whose early messages have expired can no longer open.
 */
final class EndpointTable {
  /** A message and the node that sent it. */
  record Envelope(NodeAddress sender, StreamMessage message) {}

  /** What became of a message. */
  enum Outcome {
    DELIVERED,
    HELD,
    DROPPED
  }

  @GuardedBy("this")
  private final Map<ChannelId, Endpoint> endpoints = new LinkedHashMap<>();

  @GuardedBy("this")
  private Map<ChannelId, List<Envelope>> newEarlyMessages = new LinkedHashMap<>();

  @GuardedBy("this")
  private Map<ChannelId, List<Envelope>> oldEarlyMessages = new LinkedHashMap<>();

  @GuardedBy("this")
  private Set<ChannelId> newClosedChannels = new HashSet<>();

  @GuardedBy("this")
  private Set<ChannelId> oldClosedChannels = new HashSet<>();

  /** Adds {@code endpoint}, applies its early messages and returns them. */
  synchronized List<Envelope> addEndpoint(Endpoint endpoint) {
    ChannelId id = endpoint.end.id();
    if (isClosed(id) || endpoints.putIfAbsent(id, endpoint) != null) {
      throw new QueryException(
          SqlState.CONNECTION_FAILURE, id + " is already open, was closed or has expired");
    }
    List<Envelope> envelopes = oldEarlyMessages.remove(id);
    if (envelopes == null) {
      envelopes = Objects.requireNonNullElse(newEarlyMessages.remove(id), List.of());
    }
    envelopes.forEach(envelope -> endpoint.acceptMessage(envelope.message()));
    return envelopes;
  }

  synchronized void removeEndpoint(Endpoint endpoint, boolean expectsLateMessages) {
    if (endpoints.remove(endpoint.end.id(), endpoint) && expectsLateMessages) {
      newClosedChannels.add(endpoint.end.id());
    }
  }

  /** Delivers {@code message} to its endpoint or, if it {@code mayBeEarly}, holds it for one. */
  Outcome routeMessage(NodeAddress sender, StreamMessage message, boolean mayBeEarly) {
    ChannelId id = message.streamId().channelId();
    Endpoint endpoint;
    synchronized (this) {
      endpoint = endpoints.get(id);
      if (endpoint == null) {
        if (!mayBeEarly || isClosed(id)) {
          return Outcome.DROPPED;
        }
        (oldEarlyMessages.containsKey(id) ? oldEarlyMessages : newEarlyMessages)
            .computeIfAbsent(id, _ -> new ArrayList<>())
            .add(new Envelope(sender, message));
        return Outcome.HELD;
      }
    }
    endpoint.acceptMessage(message);
    endpoint.runDeferredCalls();
    return Outcome.DELIVERED;
  }

  synchronized List<Endpoint> listEndpoints() {
    return List.copyOf(endpoints.values());
  }

  /** Starts a new generation of records, and returns the early messages that have expired. */
  synchronized List<Envelope> expireRecords() {
    List<Envelope> expired = oldEarlyMessages.values().stream().flatMap(List::stream).toList();
    oldClosedChannels = newClosedChannels;
    oldClosedChannels.addAll(oldEarlyMessages.keySet());
    newClosedChannels = new HashSet<>();
    oldEarlyMessages = newEarlyMessages;
    newEarlyMessages = new LinkedHashMap<>();
    return expired;
  }

  synchronized boolean hasRecords() {
    return !(newEarlyMessages.isEmpty()
        && oldEarlyMessages.isEmpty()
        && newClosedChannels.isEmpty()
        && oldClosedChannels.isEmpty());
  }

  @GuardedBy("this")
  private boolean isClosed(ChannelId id) {
    return newClosedChannels.contains(id) || oldClosedChannels.contains(id);
  }
}
