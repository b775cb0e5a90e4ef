package dev.pmesh.enforcer.adapter;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * The edge of one service, where adapters get their links, stores, exits and zones. Keep a link,
 * store or exit, rather than ask for each transfer: it stays good across versions of the policy,
 * and any number of threads may use it.
 */
@CheckReturnValue
public interface Boundary {
  /** This service's name. */
  String service();

  /** Another service, which has an enforcer and so exchanges labels. */
  Link link(String service);

  /** Whoever holds a certificate, or null if its role takes no part in calls. */
  @Nullable Link link(Identity peer);

  /** A peer with no enforcer. It is taken to give back all that any process has sent it. */
  Link plainLink(String name);

  /** The same at {@code HOST:PORT}, which others may know under another name. */
  Link plainLink(String name, String authority);

  /** A peer with no enforcer that is not taken to give anything back: the public. */
  Link publicLink(String name);

  /**
   * The plain peer at a {@code net:HOST:PORT} that the adapter was not told of, once that is in the
   * audit. Null unless this service only observes: then {@link #rejectUnknown} it.
   *
   * @param cure tells operators how to declare it
   * @throws RefusedException if the service observes, and has no lease or no audit
   */
  @Nullable Link observedLink(Zone zone, String name, String cure);

  /** Blocks a call to a place that the adapter was not told of. */
  Denial rejectUnknown(Zone zone, String destination);

  /** The program behind a sidecar: a plain peer with this service's name, and no source. */
  Link programLink(Link.Memory memory);

  /**
   * A store whose items can be replaced or removed, such as a cache or a bucket.
   *
   * @param name as the policy has it, with its qualifier: {@code table:sessions}
   */
  Store store(String name);

  /** A store that is only appended to, such as a topic. It keeps no store-wide label. */
  Store appendOnlyStore(String name);

  /** For reading many items, of any stores, on one thread. */
  ReadBatch newReadBatch();

  /** A sink that checks nothing and is not read, such as a log. */
  Exit exit(String sink);

  /**
   * This thread's zone.
   *
   * @throws RefusedException if it has none
   */
  Zone zone();

  /** As {@link #zone}, for a caller that must not throw. It is to refuse if this gives null. */
  @Nullable Zone zoneOrNull();

  /**
   * For an exit that any thread may write, such as a log: a zone for one write by a thread that has
   * none. Null unless this service only observes, and the audit has that.
   *
   * @param what names the write, for the audit
   */
  @Nullable Zone observedZone(String what);

  /**
   * A zone for a call or record that has arrived. {@linkplain Zone#end End} it with the work.
   *
   * @param label public, or else one that a link or store has admitted
   */
  Zone open(Label label, String origin);

  /** Checks the label of what this service has kept for itself, as in a session. Raises no zone. */
  Decision<Void> admit(Label label, String reference);

  /** Refuses a transfer for a cause that the adapter found, and counts that. */
  Denial refuse(RefusedException.Reason reason);

  /** The same with a detail, which must hold no member's data. */
  RefusedException refusal(RefusedException.Reason reason, String detail);

  /** Whether this service only observes, by the newest policy that it has held. */
  boolean observes();

  /**
   * Whether this instance is on trial. Its links and exits then allow everything, and it has no
   * store, as readers would trust its labels.
   */
  boolean isOnTrial();

  /**
   * The policy held now, for its names and its version.
   *
   * @throws RefusedException if there is no lease on it
   */
  Policy policy();

  /** The newest that it has held. It may have no lease, so allow nothing by it. */
  Policy lastPolicy();

  /**
   * Whether a label that was stored with its {@linkplain Policy#meaning meaning}, and not in a
   * store's seal, is safe to read.
   *
   * @throws RefusedException if it is newer than the policy held
   */
  boolean keepsMeaning(Label label, int meaning);

  /** Where facts about a store outlive its disks. */
  Registry registry();
}
