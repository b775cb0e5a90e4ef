package dev.pmesh.traffic;

import com.google.auto.service.AutoService;
import io.grpc.ConnectivityState;
import io.grpc.EquivalentAddressGroup;
import io.grpc.LoadBalancer;
import io.grpc.LoadBalancerProvider;
import io.grpc.LoadBalancerRegistry;
import io.grpc.Status;
import io.grpc.SynchronizationContext.ScheduledHandle;
import io.grpc.util.ForwardingLoadBalancer;
import io.grpc.util.ForwardingLoadBalancerHelper;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * {@link Turns} for a random few of a service's instances, so that connections grow with the fleet
 * and not with its square. Unlike gRPC's own subsetting, it swaps an instance that cannot be
 * reached for a spare.
 */
@AutoService(LoadBalancerProvider.class)
public final class SubsetBalancing extends LoadBalancerProvider {
  /** For a channel's {@code defaultLoadBalancingPolicy}. */
  public static final String NAME = "pmesh_subset";

  /** The most instances that one channel connects to, unless it has {@link Shares}. */
  public static final int MAX_CONNECTIONS = 8;

  /** A new connection starts without back-off, so swaps are paced in case the service is down. */
  private static final long SWAP_DELAY_MILLIS = 500;

  @Override
  public boolean isAvailable() {
    return true;
  }

  @Override
  public int getPriority() {
    return 5;
  }

  @Override
  public String getPolicyName() {
    return NAME;
  }

  @Override
  public LoadBalancer newLoadBalancer(LoadBalancer.Helper helper) {
    return new Balancer(helper);
  }

  /** gRPC runs all of this in the channel's synchronization context. */
  private static final class Balancer extends ForwardingLoadBalancer {
    private final Helper helper;

    /** It keeps the connections, and answers calls while there is none. */
    private final LoadBalancer roundRobin;

    private final Map<Subchannel, Instance> ready = new LinkedHashMap<>();
    private final Instance.Usual usual = new Instance.Usual();
    private int width = MAX_CONNECTIONS;

    /** The instances in use come first, then the spares. */
    private final Set<EquivalentAddressGroup> order = new LinkedHashSet<>();

    private final Set<EquivalentAddressGroup> failing = new HashSet<>();
    private @Nullable ResolvedAddresses resolved;
    private @Nullable ScheduledHandle swap;

    Balancer(Helper helper) {
      this.helper = helper;
      this.roundRobin =
          Objects.requireNonNull(
                  LoadBalancerRegistry.getDefaultRegistry().getProvider("round_robin"))
              .newLoadBalancer(new WatchingHelper());
    }

    @Override
    protected LoadBalancer delegate() {
      return roundRobin;
    }

    @Override
    public Status acceptResolvedAddresses(ResolvedAddresses addresses) {
      resolved = addresses;
      List<EquivalentAddressGroup> shuffled = new ArrayList<>(addresses.getAddresses());
      Collections.shuffle(shuffled);
      order.retainAll(new HashSet<>(shuffled));
      order.addAll(shuffled);
      boolean chosen = order.stream().anyMatch(instance -> share(instance) != null);
      width = chosen ? order.size() : MAX_CONNECTIONS;
      return publish();
    }

    private static @Nullable Double share(EquivalentAddressGroup instance) {
      return instance.getAttributes().get(AddressList.SHARE);
    }

    private Status publish() {
      List<EquivalentAddressGroup> used = order.stream().limit(width).toList();
      ready.keySet().removeIf(connection -> !isAmong(connection.getAllAddresses().get(0), used));
      return roundRobin.acceptResolvedAddresses(
          Objects.requireNonNull(resolved).toBuilder().setAddresses(used).build());
    }

    private static boolean isAmong(EquivalentAddressGroup one, List<EquivalentAddressGroup> all) {
      return all.stream().anyMatch(other -> other.getAddresses().containsAll(one.getAddresses()));
    }

    private void observe(Subchannel connection, ConnectivityState state) {
      List<EquivalentAddressGroup> instance = connection.getAllAddresses();
      ready.remove(connection);
      if (state == ConnectivityState.READY) {
        double share = Objects.requireNonNullElse(share(instance.get(0)), 1.0);
        ready.put(connection, new Instance(connection, usual, share, System::nanoTime));
        instance.forEach(failing::remove);
      } else if (state == ConnectivityState.TRANSIENT_FAILURE && order.size() > width) {
        failing.addAll(instance);
        if (swap == null || !swap.isPending()) {
          swap =
              helper
                  .getSynchronizationContext()
                  .schedule(
                      this::swapFailing,
                      SWAP_DELAY_MILLIS,
                      TimeUnit.MILLISECONDS,
                      helper.getScheduledExecutorService());
        }
      }
    }

    private void swapFailing() {
      for (EquivalentAddressGroup instance : failing) {
        if (order.remove(instance)) {
          order.add(instance);
        }
      }
      failing.clear();
      publish();
    }

    @Override
    public void shutdown() {
      if (swap != null) {
        swap.cancel();
      }
      order.clear();
      super.shutdown();
    }

    private final class WatchingHelper extends ForwardingLoadBalancerHelper {
      @Override
      protected Helper delegate() {
        return helper;
      }

      @Override
      public void updateBalancingState(ConnectivityState state, SubchannelPicker picker) {
        helper.updateBalancingState(
            state,
            state == ConnectivityState.READY && !ready.isEmpty()
                ? new Turns(
                    List.copyOf(ready.values()),
                    System::nanoTime,
                    () -> ThreadLocalRandom.current().nextDouble())
                : picker);
      }

      @Override
      public Subchannel createSubchannel(CreateSubchannelArgs args) {
        return new Redialing(helper, args, Balancer.this::observe);
      }
    }
  }
}
