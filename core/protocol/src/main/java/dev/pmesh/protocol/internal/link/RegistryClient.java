package dev.pmesh.protocol.internal.link;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.RegistryGrpc;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The control plane's linearizable records. Labels and values have separate key spaces. Each method
 * throws {@link io.grpc.StatusRuntimeException} if it fails; a write may then have happened.
 */
public final class RegistryClient {
  private static final Duration EACH = Duration.ofSeconds(4);
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  private final Failover nodes;
  private final Duration patience;

  public RegistryClient(Failover nodes) {
    this(nodes, PATIENCE);
  }

  public RegistryClient(Failover nodes, Duration patience) {
    this.patience = patience;
    this.nodes = nodes;
  }

  /** Joins a label to the key's, and returns the result. */
  public Label raise(String key, Label label) {
    return decode(call(request(key).setRaise(ByteString.copyFrom(label.encode()))).getValue());
  }

  public Map<String, Label> labels(String prefix) {
    Map<String, Label> labels = new TreeMap<>();
    call(request(prefix).setLabels(Empty.getDefaultInstance()))
        .getLabelsMap()
        .forEach((key, label) -> labels.put(key, decode(label)));
    return labels;
  }

  public Optional<byte[]> get(String key) {
    return get(key, Duration.ZERO);
  }

  /** A value that the key had at most so long before this call. */
  public Optional<byte[]> get(String key, Duration maxAge) {
    int millis = Math.toIntExact(maxAge.toMillis());
    RegistryReply reply =
        call(request(key).setGet(Empty.getDefaultInstance()).setMaxAgeMillis(millis));
    return reply.hasValue() ? Optional.of(reply.getValue().toByteArray()) : Optional.empty();
  }

  /** Whether the roots have lost commits, and this key's value has not been written since. */
  public boolean mayBeOutdated(String key) {
    return call(request(key).setGet(Empty.getDefaultInstance())).getMayBeOutdated();
  }

  /** Stores the value if the key has the expected one, where null expects none. */
  public boolean compareAndSet(String key, byte @Nullable [] expected, byte[] value) {
    return swap(key, expected, value, false);
  }

  /** The same, but not while the key may be outdated. */
  public boolean compareAndSetIfCurrent(String key, byte @Nullable [] expected, byte[] value) {
    return swap(key, expected, value, true);
  }

  /** Has all enforcers doubt their copies of values, and gives the announcement's number. */
  public long announce() {
    return call(request("").setAnnounce(Empty.getDefaultInstance())).getAnnouncement();
  }

  /** The last announcement that all who follow the key have heard. */
  public long heard(String key) {
    return call(request(key).setHeard(Empty.getDefaultInstance())).getAnnouncement();
  }

  @CanIgnoreReturnValue
  public Receipt file(Filing filing) {
    return call(request("").setFiling(filing)).getReceipt();
  }

  private boolean swap(String key, byte @Nullable [] expected, byte[] value, boolean ifCurrent) {
    var swap = RegistryRequest.Swap.newBuilder().setValue(ByteString.copyFrom(value));
    swap.setUnlessOutdated(ifCurrent);
    if (expected != null) {
      swap.setExpected(ByteString.copyFrom(expected));
    }
    return call(request(key).setId(RandomIds.draw()).setSwap(swap)).getSwapped();
  }

  private static RegistryRequest.Builder request(String key) {
    return RegistryRequest.newBuilder().setKey(key);
  }

  private static Label decode(ByteString bytes) {
    return Label.decode(bytes.toByteArray());
  }

  private RegistryReply call(RegistryRequest.Builder request) {
    return nodes.callHedged(
        EACH,
        patience,
        (channel, deadline) ->
            RegistryGrpc.newFutureStub(channel).withDeadline(deadline).call(request.build()));
  }
}
