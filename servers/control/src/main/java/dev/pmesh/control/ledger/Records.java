package dev.pmesh.control.ledger;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.RootState;
import io.grpc.Status;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The registry: labels that only rise, and values that change by compare-and-set. */
final class Records {
  /** Small enough for all labels to fit one reply, and for a snapshot to take under a second. */
  private static final long MAX_BYTES = 40 << 20;

  private static final int BYTES_AN_ENTRY = 32;

  private final NavigableMap<String, ByteString> labels = new TreeMap<>();
  private final Map<String, ByteString> values = new HashMap<>();
  private final Set<String> writtenSinceLoss;
  private boolean lostCommits;
  private long bytes;

  Records(RootState state) {
    lostCommits = state.getLostCommits();
    writtenSinceLoss = new HashSet<>(state.getWrittenSinceLossList());
    state.getLabelsMap().forEach((key, label) -> store(labels, key, label));
    state.getValuesMap().forEach((key, value) -> store(values, key, value));
  }

  void save(RootState.Builder state) {
    state.putAllLabels(labels).putAllValues(values);
    state.setLostCommits(lostCommits).addAllWrittenSinceLoss(writtenSinceLoss);
  }

  /** From now on any value, and the absence of one, may be outdated until it is written again. */
  void doubtAll() {
    lostCommits = true;
    writtenSinceLoss.clear();
  }

  /** Raises may be lost, so each peer counts as having been sent all that a policy allowed. */
  void assumeSent(Policy policy) {
    raiseAll(PeerMarks.atMost(policy));
    raiseAll(PeerMarks.lostRuns(policy));
    tellReaders(policy.toString());
  }

  /** Has readers of the peers' marks load them again. The word must be a new one. */
  void tellReaders(String word) {
    store(values, PeerMarks.CHANGE, ByteString.copyFromUtf8(word));
  }

  /** Gives the peers that begin to remember their first marks. */
  void follow(Policy before, Policy after) {
    var unnoted =
        RegistryRequest.newBuilder()
            .setKey(PeerMarks.UNNOTED.prefix())
            .setLabels(Empty.getDefaultInstance());
    Map<String, ByteString> known = read(unnoted.build()).getLabelsMap();
    raiseAll(
        PeerMarks.atChange(
            before,
            after,
            Maps.transformValues(known, label -> Label.decode(label.toByteArray()))));
  }

  private void raiseAll(Map<String, Label> raises) {
    raise(Maps.transformValues(raises, label -> ByteString.copyFrom(label.encode())));
  }

  /** Also when the registry is full, since a version must not fail halfway. */
  void raise(Map<String, ByteString> raises) {
    raises.forEach((key, most) -> store(labels, key, join(labels.getOrDefault(key, most), most)));
  }

  List<String> valueKeys(String prefix) {
    return values.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  RegistryReply read(RegistryRequest request) {
    RegistryReply.Builder reply = RegistryReply.newBuilder();
    String key = request.getKey();
    if (request.hasLabels()) {
      labels.tailMap(key).entrySet().stream()
          .takeWhile(entry -> entry.getKey().startsWith(key))
          .forEach(entry -> reply.putLabels(entry.getKey(), entry.getValue()));
    } else {
      reply.setMayBeOutdated(mayBeOutdated(key));
      Optional.ofNullable(values.get(key)).ifPresent(reply::setValue);
    }
    return reply.build();
  }

  RegistryReply write(RegistryRequest request) {
    String key = request.getKey();
    if (request.hasRaise()) {
      ByteString joined = join(labels.getOrDefault(key, request.getRaise()), request.getRaise());
      put(labels, key, joined);
      return RegistryReply.newBuilder().setValue(joined).build();
    }
    RegistryRequest.Swap swap = request.getSwap();
    boolean matches =
        Objects.equals(values.get(key), swap.hasExpected() ? swap.getExpected() : null)
            && !(swap.getUnlessOutdated() && mayBeOutdated(key));
    if (matches) {
      put(values, key, swap.getValue());
      if (lostCommits) {
        writtenSinceLoss.add(key);
      }
    }
    return RegistryReply.newBuilder().setSwapped(matches).build();
  }

  private boolean mayBeOutdated(String key) {
    return lostCommits && !writtenSinceLoss.contains(key);
  }

  private static ByteString join(ByteString one, ByteString other) {
    try {
      Label joined = Label.decode(one.toByteArray()).join(Label.decode(other.toByteArray()));
      return ByteString.copyFrom(joined.encode());
    } catch (LabelFormatException e) {
      throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  private void put(Map<String, ByteString> map, String key, ByteString value) {
    long grown = bytes + size(key, value) - size(key, map.get(key));
    if (grown > MAX_BYTES) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription("the registry is full at " + (MAX_BYTES >> 20) + " MB")
          .asRuntimeException();
    }
    store(map, key, value);
  }

  private void store(Map<String, ByteString> map, String key, ByteString value) {
    bytes += size(key, value) - size(key, map.get(key));
    map.put(key, value);
  }

  private static long size(String key, @Nullable ByteString value) {
    return value == null ? 0 : (long) BYTES_AN_ENTRY + key.length() + value.size();
  }
}
