package dev.pmesh.control.root;

import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.ProbeRequest;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The latest reports of a set of roots, with at most one probe on its way to each. */
final class Peers {
  private static final int PATIENCE_MILLIS = 3_000;

  private final Channels channels;
  private final Runnable onNews;
  private final Set<String> gone = ConcurrentHashMap.newKeySet();
  private final Set<ManagedChannel> watched = ConcurrentHashMap.newKeySet();
  private final Map<String, String> addresses = new ConcurrentHashMap<>();

  /** Where roots are said to be, for as long as they answer there and the roster lags. */
  private final Map<String, String> announced = new ConcurrentHashMap<>();

  private final Map<String, RootReport> reports = new ConcurrentHashMap<>();
  private final Set<String> probing = ConcurrentHashMap.newKeySet();
  private volatile boolean watchesConnections;

  /** {@code onNews} is called when a root's report changes, or it stops answering. */
  Peers(Channels channels, List<Member> roots, Runnable onNews) {
    this.channels = channels;
    this.onNews = onNews;
    include(roots);
  }

  void include(List<Member> roots) {
    roots.forEach(root -> addresses.putIfAbsent(root.name(), root.address()));
  }

  /** For a lasting user, since gRPC keeps a watcher until the connection ends. */
  void watchConnections() {
    watchesConnections = true;
  }

  /** Follows a root that was replaced by one at another address. */
  void relocate(Roster roster) {
    for (Seat seat : roster.getSeatsList()) {
      String before = addresses.replace(seat.getName(), seat.getAddress());
      if (!seat.getAddress().equals(before)) {
        announced.remove(seat.getName());
      }
    }
  }

  /**
   * Follows a replacement that no majority is running to seat. One that answers is not given up.
   */
  void heardFrom(Member root) {
    if (!root.address().isEmpty() && !reports.containsKey(root.name())) {
      announced.put(root.name(), root.address());
    }
  }

  /** From those whose last probe was answered. */
  List<RootReport> reports() {
    return List.copyOf(reports.values());
  }

  /** Whether a root had answered and then took no more connections. It says so once each time. */
  boolean takeGone(String address) {
    return gone.remove(address);
  }

  /** Asks those not yet known to be clear for the version, or all if that is zero. */
  void probe(ProbeRequest request) {
    long clear = request.getClear();
    addresses.forEach(
        (name, address) -> {
          RootReport known = reports.get(name);
          if ((clear == 0 || known == null || known.getClear() < clear) && probing.add(name)) {
            probe(name, announced.getOrDefault(name, address), request);
          }
        });
  }

  private void probe(String name, String address, ProbeRequest request) {
    Answer<RootReport> answer = new Answer<>();
    ManagedChannel channel = channels.to(address);
    ConsensusGrpc.newStub(channel)
        .withDeadlineAfter(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .probe(request, answer);
    var unused =
        answer.whenComplete(
            (report, failure) -> {
              boolean news = false;
              if (failure != null) {
                if (!announced.remove(name, address)) {
                  elsewhere(name, address).ifPresent(next -> announced.putIfAbsent(name, next));
                }
                news = reports.remove(name) != null;
                if (news && Status.fromThrowable(failure).getCode() == Status.Code.UNAVAILABLE) {
                  gone.add(address);
                }
                channels.failed(address, failure);
              } else if (report.getSeat().getName().equals(name)) {
                // Checked, as a wrong address in a configuration must not let one root count twice.
                news = !report.equals(reports.put(name, report));
                gone.remove(address);
                watch(channel);
              }
              probing.remove(name);
              if (news) {
                onNews.run();
              }
            });
  }

  /** Where another's roster has a root. This one's flags may be from before a replacement. */
  private Optional<String> elsewhere(String name, String silent) {
    return reports.values().stream()
        .filter(other -> !other.getSeat().getName().equals(name))
        .flatMap(other -> Rosters.seat(other.getRoster(), name).stream())
        .map(Seat::getAddress)
        .filter(address -> !address.equals(silent))
        .findAny();
  }

  /** A process that dies resets its connections, which is news long before the next probe. */
  private void watch(ManagedChannel channel) {
    if (watchesConnections && watched.add(channel)) {
      channel.notifyWhenStateChanged(
          ConnectivityState.READY,
          () -> {
            watched.remove(channel);
            onNews.run();
          });
    }
  }
}
