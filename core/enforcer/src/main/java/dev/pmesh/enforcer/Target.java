package dev.pmesh.enforcer;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A destination's name, which stays good across policy versions. Adapters keep one a peer. */
public final class Target extends PerVersion<Destination, RuntimeException> {
  /** What an adapter has found at the name, whatever kind the policy gives it. */
  enum Role {
    ANY,
    STORE,
    EXIT,
    PEER
  }

  private static final int MOST_ADDRESSES = 1024;

  final String service;
  private final String name;
  final int nameHash;
  final Role role;

  /** Where a peer was reached, if that is known. */
  final @Nullable String address;

  private final Supplier<LoadingCache<String, Target>> byAddress =
      Suppliers.memoize(
          () ->
              CacheBuilder.newBuilder()
                  .maximumSize(MOST_ADDRESSES)
                  .build(CacheLoader.from(this::reachedAt)));
  private final Supplier<Target> store = Suppliers.memoize(() -> as(Role.STORE));
  private final Supplier<Target> exit = Suppliers.memoize(() -> as(Role.EXIT));
  private final Supplier<Target> peer = Suppliers.memoize(() -> as(Role.PEER));

  /** Under one copy of the marks. Any thread may work it out again. */
  volatile @Nullable PerVersion<PeerMemory.Holdings, RuntimeException> holdings;

  /** Held so that the gate, which keeps targets weakly, goes on giving the same ones. */
  final Target named;

  Target(String service, String name) {
    this(service, name, Role.ANY, null, null);
  }

  private Target(
      String service, String name, Role role, @Nullable Target named, @Nullable String address) {
    this.address = address;
    this.service = service;
    this.role = role;
    this.named = named == null ? this : named;
    this.name = name;
    this.nameHash = name.hashCode();
  }

  public String name() {
    return name;
  }

  /** The table or topic of this name. Its flows are counted by those who use it. */
  public Target asStore() {
    return named.store.get();
  }

  /** The place of this name that has no enforcer. See {@link Destination#asExit}. */
  public Target asExit() {
    return role == Role.PEER ? this : named.exit.get();
  }

  /** An exit that can answer or call back, and so give out what it was sent. */
  public Target asPeer() {
    return named.peer.get();
  }

  /** The peer at this {@code net:ADDRESS:PORT}, to which other names may lead too. */
  public Target asPeerAt(String address) {
    return named.byAddress.get().getUnchecked(address);
  }

  private Target reachedAt(String address) {
    return new Target(service, name, Role.PEER, this, address);
  }

  private Target as(Role found) {
    return new Target(service, name, found, this, null);
  }

  @Override
  protected Destination lookUp(Policy policy) {
    Destination destination = policy.destination(name);
    return role == Role.EXIT || role == Role.PEER
        ? destination.asExitOf(policy.destination(service))
        : destination;
  }

  boolean allows(Policy policy, Label label) {
    return under(policy).check(label) == Verdict.ALLOW;
  }

  boolean letsThrough(Policy policy, Label label) {
    return under(policy).letsThrough(label);
  }

  @Override
  public String toString() {
    return name;
  }
}
