package dev.pmesh.control;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a control node is. It is a root if {@code roots} names it, and a warden if it has a cell.
 *
 * @param listen the host to bind, or null for that of its own address
 * @param term how long a lease lasts; the roots take it up when they all start together
 * @param reserve how long enforcers go on without the control plane; taken up like the term
 * @param longestTerm no earlier term or reserve was longer, so a restore waits out no more
 * @param restore a backup, used only if no root's disk has anything as new
 */
public record NodeConfig(
    String name,
    Path dir,
    List<Member> roots,
    @Nullable Cell cell,
    @Nullable String listen,
    Duration term,
    Duration reserve,
    Duration longestTerm,
    @Nullable Path restore,
    Duration auditRetention) {
  public static final Duration DEFAULT_TERM = Duration.ofSeconds(4);
  public static final Duration DEFAULT_RESERVE = Duration.ofSeconds(90);
  public static final Duration MAX_RESERVE = Duration.ofHours(1);
  public static final Duration MAX_TERM = Duration.ofSeconds(60);

  public NodeConfig {
    roots = List.copyOf(roots);
    Preconditions.checkArgument(
        Set.of(1, 3, 5).contains(roots.size()),
        "there must be 1, 3 or 5 roots, not %s",
        roots.size());
    Preconditions.checkArgument(
        term.toMillis() >= 500 && term.compareTo(MAX_TERM) <= 0,
        "a lease must last from 0.5 to 60 s");
    Preconditions.checkArgument(
        !reserve.isNegative() && reserve.compareTo(MAX_RESERVE) <= 0,
        "a reserve must last from 0 to 3600 s");
    Preconditions.checkArgument(
        term.compareTo(longestTerm) <= 0, "--lease-ms must not be over --longest-lease-ms");
    Preconditions.checkArgument(
        auditRetention.toDays() >= 1, "the audit must be kept for at least a day");
    requireDistinct(roots);
    if (cell != null) {
      requireDistinct(cell.wardens());
      Preconditions.checkArgument(
          cell.wardens().stream().anyMatch(warden -> warden.name().equals(name)),
          "%s is not among the wardens of %s",
          name,
          cell.name());
    }
    Preconditions.checkArgument(
        addresses(name, roots, cell).size() == 1,
        "%s must be named as a root, a warden or both, with one address",
        name);
  }

  /** With the default reserve. */
  public NodeConfig(
      String name,
      Path dir,
      List<Member> roots,
      @Nullable Cell cell,
      @Nullable String listen,
      Duration term,
      Duration longestTerm,
      @Nullable Path restore,
      Duration auditRetention) {
    this(
        name,
        dir,
        roots,
        cell,
        listen,
        term,
        DEFAULT_RESERVE,
        longestTerm,
        restore,
        auditRetention);
  }

  /** The {@code host:port} at which others reach this node. */
  public String address() {
    return addresses(name, roots, cell).get(0);
  }

  public boolean isRoot() {
    return roots.stream().anyMatch(root -> root.name().equals(name));
  }

  private static List<String> addresses(String name, List<Member> roots, @Nullable Cell cell) {
    return Stream.concat(roots.stream(), cell == null ? Stream.empty() : cell.wardens().stream())
        .filter(member -> member.name().equals(name))
        .map(Member::address)
        .distinct()
        .toList();
  }

  private static void requireDistinct(List<Member> members) {
    for (Member member : members) {
      Preconditions.checkArgument(
          HostAndPort.fromString(member.address()).hasPort(), "%s has no port", member.address());
    }
    Preconditions.checkArgument(
        members.stream().map(Member::name).distinct().count() == members.size()
            && members.stream().map(Member::address).distinct().count() == members.size(),
        "a name or address is listed twice");
  }
}
