package dev.pmesh.enforcer.link;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.lease.HeldReserve;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.internal.link.RegistryClient;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Formats;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The roots' registry, with every failure turned into a refusal. */
public final class RemoteRegistry implements Registry {
  private final RegistryClient client;
  private final RegistryClient forLists;
  private final @Nullable HeldReserve reserve;
  private volatile Formats formats = Formats.getDefaultInstance();
  private volatile OptionalLong lastRestore = OptionalLong.empty();

  public RemoteRegistry(RegistryClient client) {
    this(client, client, null);
  }

  /** Lists of labels can be long, and must not share a connection with leases. */
  public RemoteRegistry(RegistryClient client, RegistryClient forLists) {
    this(client, forLists, null);
  }

  RemoteRegistry(RegistryClient client, RegistryClient forLists, @Nullable HeldReserve reserve) {
    this.reserve = reserve;
    this.forLists = forLists;
    this.client = client;
  }

  /** Only from one thread. Roots that were restored may say less for a while. */
  void learn(Directory directory) {
    formats = FormatsInUse.union(formats, directory.getFormats());
    lastRestore = OptionalLong.of(directory.getRestored());
  }

  @Override
  public OptionalLong lastRestore() {
    return lastRestore;
  }

  @Override
  public boolean mayWrite(Format format, int version) {
    return FormatsInUse.mayWrite(formats, format, version);
  }

  @Override
  public Label raise(String key, Label label) {
    return orRefuse(() -> client.raise(key, label));
  }

  @Override
  public Map<String, Label> labels(String prefix) {
    // The peers' list is short, and may be awaited on the thread that the other connection needs.
    return orRefuse(() -> (prefix.equals(PeerMarks.PREFIX) ? client : forLists).labels(prefix));
  }

  @Override
  public Optional<byte[]> get(String key) {
    return orRefuse(() -> client.get(key));
  }

  @Override
  public Optional<byte[]> get(String key, Duration maxAge) {
    if (reserve != null) {
      reserve.follow(key);
    }
    return orRefuse(() -> client.get(key, maxAge));
  }

  @Override
  public boolean isReserved(String key, long sinceNanos) {
    return reserve != null && reserve.covers(key, sinceNanos);
  }

  @Override
  public BooleanSupplier announce(String key) {
    long announcement = orRefuse(client::announce);
    return () -> orRefuse(() -> client.heard(key)) >= announcement;
  }

  @Override
  public boolean mayBeOutdated(String key) {
    return orRefuse(() -> client.mayBeOutdated(key));
  }

  @Override
  public boolean compareAndSet(String key, byte @Nullable [] expected, byte[] value) {
    return orRefuse(() -> client.compareAndSet(key, expected, value));
  }

  @Override
  public boolean compareAndSetIfCurrent(String key, byte @Nullable [] expected, byte[] value) {
    return orRefuse(() -> client.compareAndSetIfCurrent(key, expected, value));
  }

  /** Apart from the caller's context, whose deadline is not that of all who share the answer. */
  private <T> T orRefuse(Supplier<T> call) {
    if (reserve != null && reserve.isDrawnOn()) {
      throw new RefusedException(RefusedException.Reason.NO_CONTROL, "no warden hears the roots");
    }
    Context callers = Context.ROOT.attach();
    try {
      return call.get();
    } catch (StatusRuntimeException e) {
      throw new RefusedException(
          RefusedException.Reason.NO_CONTROL, String.valueOf(e.getMessage()));
    } finally {
      Context.ROOT.detach(callers);
    }
  }
}
