package dev.pmesh.cli.kafka;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.enforcer.link.StoreNames;
import dev.pmesh.policy.internal.review.Stock;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import java.util.Collection;
import java.util.List;

/** Tells the roots which topics exist. */
public final class TopicNames {
  private TopicNames() {}

  /** Throws if a source of the policy names nothing, and looks like a slip for one of these. */
  static void admit(ControlOptions control, Collection<String> topics) {
    try (AdminClient client = control.client(control.credentials(Role.ADMIN))) {
      of(client, topics).admit(client.policy());
    }
  }

  /** What {@link #admit} would throw for, one sentence each. It changes nothing. */
  public static List<String> problems(ControlOptions control, Collection<String> topics) {
    try (AdminClient client = control.client(control.credentials(Role.ADMIN))) {
      return of(client, topics).problems(client.policy());
    }
  }

  private static StoreNames of(AdminClient client, Collection<String> topics) {
    return new StoreNames(new RemoteRegistry(client.registry()), Stock.ofTopics(topics));
  }
}
