package dev.pmesh.kafka.admin;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.JaasContext;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's brokers call the mesh's clients.
 *
 * @param certified whether they know clients by the mesh's certificates. The names are then the
 *     mesh's own, and so are the ACLs for them.
 * @param operator the login that the commands use, if its name is known
 */
record Principals(boolean certified, Set<String> adapters, @Nullable String operator) {
  static final String ADAPTER = "User:service";
  static final Principals OF_CERTIFICATES = new Principals(true, Set.of(ADAPTER), null);

  /** If no adapters are named, they share the operator's login. */
  static Principals ofLogins(Map<String, Object> settings, Collection<String> adapters) {
    for (String name : adapters) {
      Preconditions.checkArgument(
          name.matches("\\w+:.+") && !name.endsWith(":*"),
          "%s is not one principal, such as User:profiles",
          name);
    }
    String own = userOf(new AdminClientConfig(settings));
    return new Principals(
        false, adapters.isEmpty() && own != null ? Set.of(own) : Set.copyOf(adapters), own);
  }

  private static @Nullable String userOf(AdminClientConfig config) {
    if (!Ascii.toUpperCase(config.getString(AdminClientConfig.SECURITY_PROTOCOL_CONFIG))
        .startsWith("SASL")) {
      return null;
    }
    var login = JaasContext.loadClientContext(config.values()).configurationEntries().get(0);
    Object name = login.getOptions().get("username");
    return name == null ? null : "User:" + name;
  }

  /** What comes before the name of a peer that has no enforcer. */
  String plain() {
    return certified ? "User:plain:" : "User:";
  }
}
