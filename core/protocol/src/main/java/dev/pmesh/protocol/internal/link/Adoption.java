package dev.pmesh.protocol.internal.link;

import dev.pmesh.protocol.audit.AuditEvent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The words of the decision that lets plain producers write a topic. They are a stored format: such
 * producers count no flows, so the search for earlier copies learns of them from these records.
 */
public final class Adoption {
  /** What the registry's key starts with, for each topic about which anything was decided. */
  public static final String REGISTRY_PREFIX = "kafka/";

  private static final String START = "assume the source label for bare records, and let [";
  private static final String END = "] write them";
  private static final String BETWEEN = ", ";

  private Adoption() {}

  public static String words(Collection<String> writers) {
    return START + String.join(BETWEEN, writers) + END;
  }

  /** The producers that a record lets write its destination. Any other record names none. */
  public static List<String> writers(AuditEvent event) {
    String words = event.rule();
    if (event.kind() != AuditEvent.Kind.DECISION || !words.startsWith(START)) {
      return List.of();
    }
    String names = words.substring(START.length(), words.length() - END.length());
    return Arrays.stream(names.split(BETWEEN)).filter(name -> !name.isEmpty()).toList();
  }
}
