package dev.pmesh.benchmarks.control;

/**
 * A series of policies, of which each takes one more purpose from one of the categories.
 *
 * @param versions how many must differ from the one before
 */
record Tightenings(int tables, int versions) {
  private static final int PURPOSES = 20;
  private static final int TABLES_A_CATEGORY = 16;

  String text(int number) {
    StringBuilder text = new StringBuilder("purposes:\n");
    for (int p = 0; p < PURPOSES; p++) {
      text.append("  - p").append(p).append('\n');
    }
    text.append("categories:\n");
    int categories = Math.max(versions / PURPOSES + 2, tables / TABLES_A_CATEGORY);
    for (int c = 0; c < categories; c++) {
      text.append("  c").append(c).append(": {owner: privacy, allow: [");
      for (int p = Math.max(0, number - c * PURPOSES); p < PURPOSES; p++) {
        text.append('p').append(p).append(", ");
      }
      text.append("]}\n");
    }
    text.append("destinations:\n  service: {kind: service, carrier: true}\n");
    for (int t = 0; t < tables; t++) {
      text.append("  table_%d: {kind: table, purposes: [p%d]}\n".formatted(t, t % PURPOSES));
    }
    text.append("sources:\n");
    for (int t = 0; t < tables; t++) {
      text.append("  table_%d: [c%d]\n".formatted(t, t % categories));
    }
    return text.toString();
  }
}
