package dev.pmesh.traffic;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The share of one caller's calls that each instance of a service gets. Calls stay on the caller's
 * machine as far as they can while every instance gets the same load, given callers that make
 * equally many. Each caller works out its own from the same two lists.
 */
public final class Shares {
  /** Instances that get calls only while the others are dead, new or slow. */
  private static final int SPARES = 3;

  private final Map<String, Double> byAddress = new LinkedHashMap<>();
  private final List<String> addresses;
  private final int caller;

  // In units of which a caller makes one for each instance, and an instance takes one for each
  // caller.
  private final int[] unsent;
  private final int[] untaken;

  private Shares(int callers, int caller, List<String> addresses) {
    this.addresses = addresses;
    this.caller = caller;
    this.unsent = new int[callers];
    this.untaken = new int[addresses.size()];
    Arrays.fill(unsent, addresses.size());
    Arrays.fill(untaken, callers);
  }

  /**
   * The shares of one caller.
   *
   * @param callerHosts the host of each instance of the calling service, spelt as in the addresses
   * @param caller this instance's place among them
   * @param addresses the {@code host:port} of each instance of the service that is called
   */
  public static Shares nearest(List<String> callerHosts, int caller, List<String> addresses) {
    Preconditions.checkElementIndex(caller, callerHosts.size(), "the caller's place");
    Shares shares = new Shares(callerHosts.size(), caller, addresses);
    Map<String, List<Integer>> instancesByHost =
        byHost(addresses.stream().map(Shares::hostOf).toList());
    byHost(callerHosts)
        .forEach((host, near) -> shares.deal(near, instancesByHost.getOrDefault(host, List.of())));
    shares.deal(all(callerHosts), all(addresses));
    int wanted = Math.min(addresses.size(), shares.byAddress.size() + SPARES);
    // A machine is slow as a whole, so spares are on others if they can be.
    Set<String> hosts = new HashSet<>();
    shares.byAddress.keySet().forEach(address -> hosts.add(hostOf(address)));
    for (int i = 0; i < 2 * addresses.size() && shares.byAddress.size() < wanted; i++) {
      String spare = addresses.get((caller * SPARES + i) % addresses.size());
      if (hosts.add(hostOf(spare)) || i >= addresses.size()) {
        shares.byAddress.putIfAbsent(spare, 0.0);
      }
    }
    return shares;
  }

  /** The instances to build the channel for. */
  public List<String> addresses() {
    return List.copyOf(byAddress.keySet());
  }

  /** Has a channel to {@link #addresses} connect to them all, and keep to these shares. */
  public NettyChannelBuilder applyTo(NettyChannelBuilder channel) {
    Map<HostAndPort, Double> shares = new LinkedHashMap<>();
    byAddress.forEach((address, share) -> shares.put(HostAndPort.fromString(address), share));
    return channel.setNameResolverArg(AddressList.SHARES, shares);
  }

  /** The share of the calls that an instance gets. */
  public double of(String address) {
    return byAddress.getOrDefault(address, 0.0);
  }

  /** Fills one instance after another, so that a caller has few and its calls share packets. */
  private void deal(List<Integer> callers, List<Integer> instances) {
    for (int c = 0, i = 0; c < callers.size() && i < instances.size(); ) {
      int from = callers.get(c);
      int to = instances.get(i);
      int units = Math.min(unsent[from], untaken[to]);
      unsent[from] -= units;
      untaken[to] -= units;
      if (from == caller && units > 0) {
        byAddress.merge(addresses.get(to), (double) units / addresses.size(), Double::sum);
      }
      if (unsent[from] == 0) {
        c++;
      } else {
        i++;
      }
    }
  }

  private static String hostOf(String address) {
    return HostAndPort.fromString(address).getHost();
  }

  private static Map<String, List<Integer>> byHost(List<String> hosts) {
    return all(hosts).stream().collect(Collectors.groupingBy(hosts::get));
  }

  private static List<Integer> all(List<String> items) {
    return IntStream.range(0, items.size()).boxed().toList();
  }
}
