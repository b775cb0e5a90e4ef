package dev.pmesh.traffic;

import com.google.auto.service.AutoService;
import com.google.common.net.HostAndPort;
import io.grpc.Attributes;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Resolves a channel to the list of instances it was built with. */
@AutoService(NameResolverProvider.class)
public final class AddressList extends NameResolverProvider {
  private static final String SCHEME = "pmesh-list";

  /** The target of a channel that has {@link #INSTANCES} as an argument of its resolver. */
  public static final String TARGET = SCHEME + ":///instances";

  public static final NameResolver.Args.Key<List<HostAndPort>> INSTANCES =
      NameResolver.Args.Key.create("pmesh-instances");
  static final NameResolver.Args.Key<Map<HostAndPort, Double>> SHARES =
      NameResolver.Args.Key.create("pmesh-shares");

  /** An instance's share of the calls, if the channel has {@link Shares}. */
  static final Attributes.Key<Double> SHARE = Attributes.Key.create("pmesh-share");

  @Override
  public @Nullable NameResolver newNameResolver(URI target, NameResolver.Args args) {
    List<HostAndPort> instances = args.getArg(INSTANCES);
    return instances == null ? null : new Resolver(instances, args);
  }

  @Override
  public String getDefaultScheme() {
    return SCHEME;
  }

  @Override
  protected boolean isAvailable() {
    return true;
  }

  @Override
  protected int priority() {
    return 0;
  }

  private static final class Resolver extends NameResolver {
    private final List<HostAndPort> instances;
    private final Args args;
    private @Nullable Listener2 listener;
    private boolean resolving;

    Resolver(List<HostAndPort> instances, Args args) {
      this.instances = instances;
      this.args = args;
    }

    /** The same for every service, because a peer is judged by its certificate's identity. */
    @Override
    public String getServiceAuthority() {
      return "pmesh";
    }

    @Override
    public void start(Listener2 listener) {
      this.listener = listener;
      refresh();
    }

    @Override
    public void refresh() {
      if (resolving) {
        return;
      }
      resolving = true;
      Objects.requireNonNull(args.getOffloadExecutor())
          .execute(
              () -> {
                ResolutionResult result =
                    ResolutionResult.newBuilder().setAddressesOrError(lookUp()).build();
                args.getSynchronizationContext().execute(() -> publish(result));
              });
    }

    private void publish(ResolutionResult result) {
      resolving = false;
      if (listener != null) {
        listener.onResult2(result);
      }
    }

    private StatusOr<List<EquivalentAddressGroup>> lookUp() {
      List<EquivalentAddressGroup> found =
          instances.stream().flatMap(instance -> lookUp(instance).stream()).toList();
      return found.isEmpty()
          ? StatusOr.fromStatus(Status.UNAVAILABLE.withDescription("cannot resolve " + instances))
          : StatusOr.fromValue(found);
    }

    private Optional<EquivalentAddressGroup> lookUp(HostAndPort instance) {

      Map<HostAndPort, Double> shares = args.getArg(SHARES);
      Attributes attributes =
          shares == null
              ? Attributes.EMPTY
              : Attributes.newBuilder().set(SHARE, shares.getOrDefault(instance, 0.0)).build();
      return address(instance).map(found -> new EquivalentAddressGroup(found, attributes));
    }

    /** gRPC leaves it to each resolver to ask the channel's proxy detector. */
    private Optional<SocketAddress> address(HostAndPort instance) {
      try {
        SocketAddress proxied =
            args.getProxyDetector()
                .proxyFor(
                    InetSocketAddress.createUnresolved(instance.getHost(), instance.getPort()));
        return Optional.of(
            proxied != null
                ? proxied
                : new InetSocketAddress(
                    InetAddress.getAllByName(instance.getHost())[0], instance.getPort()));
      } catch (IOException unresolved) {
        return Optional.empty();
      }
    }

    @Override
    public void shutdown() {
      listener = null;
    }
  }
}
