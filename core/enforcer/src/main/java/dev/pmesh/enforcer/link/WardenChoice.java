package dev.pmesh.enforcer.link;

import com.google.common.hash.Hashing;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.link.Directories;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Which wardens an enforcer prefers. Rendezvous hashing spreads a fleet evenly with no
 * coordination, and moves only the enforcers of a cell that comes or goes.
 */
final class WardenChoice {
  private static final long SHUNNED_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final long salt;
  private final Map<String, Long> failedAt = new HashMap<>();
  private volatile List<Cell> cells = List.of();
  private volatile List<String> addresses = List.of();

  WardenChoice(long salt) {
    this.salt = salt;
  }

  void update(List<Cell> active) {
    cells = active.stream().sorted(Comparator.comparingLong(cell -> rank(cell.name()))).toList();
    addresses =
        cells.stream()
            .flatMap(
                cell ->
                    cell.wardens().stream().sorted(Comparator.comparingLong(w -> rank(w.name()))))
            .map(Member::address)
            .toList();
    failedAt.keySet().retainAll(addresses);
  }

  /** The home cell first. May be read from any thread. */
  List<Cell> cells() {
    return cells;
  }

  /** All wardens, the most preferred first. May be read from any thread. */
  List<String> addresses() {
    return addresses;
  }

  /** See {@link WardenLink#connectedCells}. May be called from any thread. */
  List<Cell> cellsOf(List<String> connected) {
    List<Cell> all = cells;
    for (Cell cell : all) {
      List<Member> near =
          cell.wardens().stream().filter(warden -> connected.contains(warden.address())).toList();
      if (near.size() >= 2) {
        return List.of(new Cell(cell.name(), near));
      }
    }
    return connected.size() < 2 ? List.of() : all;
  }

  void failed(String address, long now) {
    failedAt.put(address, now);
  }

  /** Shuns all wardens of this one's cell. */
  void cellFailed(String address, long now) {
    cells.stream()
        .map(cell -> Directories.addresses(cell.wardens()))
        .filter(wardens -> wardens.contains(address))
        .forEach(wardens -> wardens.forEach(warden -> failed(warden, now)));
  }

  /** The most preferred warden that has not failed lately, or else the one that failed first. */
  Optional<String> best(Predicate<String> eligible, long now) {
    return addresses.stream()
        .filter(eligible)
        .max(
            Comparator.comparingLong(
                address -> Math.min(sinceFailure(address, now), SHUNNED_NANOS)));
  }

  /** Whether to leave a warden that works: its cell is retiring, or the home cell may be back. */
  boolean shouldLeave(String address, Collection<String> inUse, long now) {
    if (cells.isEmpty() || isHome(address)) {
      return false;
    }
    return !addresses.contains(address)
        || best(other -> !inUse.contains(other), now)
            .filter(other -> isHome(other) && sinceFailure(other, now) >= SHUNNED_NANOS)
            .isPresent();
  }

  private boolean isHome(String address) {
    return Directories.addresses(cells.get(0).wardens()).contains(address);
  }

  private long sinceFailure(String address, long now) {
    Long at = failedAt.get(address);
    return at == null ? Long.MAX_VALUE : now - at;
  }

  private long rank(String name) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(salt)
        .putString(name, StandardCharsets.UTF_8)
        .hash()
        .asLong();
  }
}
