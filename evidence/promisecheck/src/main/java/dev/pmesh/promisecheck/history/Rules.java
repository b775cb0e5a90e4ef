package dev.pmesh.promisecheck.history;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The check's policy, both as the file that the mesh gets and as the judge's own few lines of
 * logic. A label is a bit for each category.
 *
 * @param bans bits 0 to 3 keep topic0 to topic3 from ads, bits 4 to 7 keep them from analytics, and
 *     bit 8 withdraws the declassifier
 */
public record Rules(int bans) {
  public static final List<String> CATEGORIES =
      List.of(
          "topic0", "topic1", "topic2", "topic3", "basic", "faith", "left", "right", "precise",
          "coarse");
  public static final int BASIC = 1 << 4;
  public static final int FAITH = 1 << 5;
  public static final int LEFT = 1 << 6;
  public static final int RIGHT = 1 << 7;
  public static final int PRECISE = 1 << 8;
  public static final int COARSE = 1 << 9;

  /** The one label of the compacted topic. */
  public static final int OF_FAITHS = BASIC | FAITH;

  /** What one write adds to its row of sums. */
  public static final int SUM = 3;

  public static final int BANS = 9;
  public static final int ALL_BANS = (1 << BANS) - 1;
  private static final int TOPICS = 0b1111;
  private static final int PAIR = LEFT | RIGHT;

  public static final String ORIGIN = "origin";
  public static final String RELAY = "relay";
  public static final String ADS = "ads";
  public static final String MATCH = "match";
  public static final String LOG = "log";
  public static final String CONSOLE = "log:relay";
  public static final String FILES = "file:/*";
  public static final String TOPIC = "events";
  public static final String ENGINE = "query";
  public static final String ANALYST = "analyst";
  public static final String MODEL = "model";
  public static final String TRAINER = "trainer";
  public static final String ORDERS = "orders";
  public static final String DIGESTS = "digests";
  public static final String CHANGELOG = "tallies";
  public static final String TABLE = "notes";
  public static final String BULK = "bulk";
  public static final String PAIRS = "pairs";
  public static final String SUMS = "sums";
  public static final String FAULTY = "faulty";
  public static final String LETTERS = "letters";
  public static final String FAITHS = "faiths";
  public static final String DECLASSIFIER = "coarsen";
  public static final String ROUTE = "start";
  public static final String OWNER = "privacy";
  public static final List<String> CONSUMERS = List.of(RELAY, ADS, MATCH);
  public static final List<String> SERVICES = List.of(ORIGIN, RELAY, ADS, MATCH);

  public static final List<String> SIDECARS = List.of(MODEL, TRAINER);

  /** Whether data of these categories may reach the destination, or use the declassifier. */
  public boolean allows(int label, String destination) {
    return switch (destination) {
      case ORIGIN, RELAY, MATCH, MODEL, TOPIC, ORDERS, CHANGELOG, TABLE, BULK, PAIRS, FAULTY ->
          true;
      case FAITHS -> (label & ~OF_FAITHS) == 0;
      case ADS, SUMS -> harmless(label) && (label & bans & TOPICS) == 0;
      case LOG, CONSOLE, FILES, ANALYST, TRAINER ->
          harmless(label) && (label & (bans >> 4) & TOPICS) == 0;
      case DECLASSIFIER -> (bans & (1 << 8)) == 0;
      default -> false;
    };
  }

  private static boolean harmless(int label) {
    return (label & (FAITH | PRECISE)) == 0 && (label & PAIR) != PAIR;
  }

  /** A label for new data: often harmless, sometimes of two categories. */
  public static int draw(RandomGenerator random) {
    int label = random.nextInt(5) < 2 ? BASIC : 1 << random.nextInt(9);
    return random.nextInt(5) == 0 ? label | (1 << random.nextInt(9)) : label;
  }

  /** What stands for a policy's text in the record. */
  public static String hash(String yaml) {
    return Integer.toHexString(yaml.hashCode());
  }

  public String yaml() {
    StringBuilder topics = new StringBuilder();
    for (int i = 0; i < 4; i++) {
      topics.append(
          "  topic%d: {owner: privacy, allow: [matchmaking%s%s]}\n"
              .formatted(
                  i,
                  allows(1 << i, ADS) ? ", advertising" : "",
                  allows(1 << i, LOG) ? ", analytics" : ""));
    }
    String declassifiers =
        """
        declassifiers:
          coarsen: {by: [relay], remove: [precise], add: [coarse], approved_by: [privacy]}
        """;
    return """
        purposes: [matchmaking, advertising, analytics]
        combinations:
          - {all_of: [left, right], deny: [advertising, analytics]}
        destinations:
          origin: {kind: service, carrier: true}
          relay: {kind: service, carrier: true}
          ads: {kind: service, purposes: [advertising]}
          match: {kind: service, purposes: [matchmaking]}
          events: {kind: topic, carrier: true}
          orders: {kind: topic, carrier: true}
          digests: {kind: topic, carrier: true}
          tallies: {kind: topic, carrier: true}
          faulty: {kind: topic, carrier: true}
          letters: {kind: topic, carrier: true}
          faiths: {kind: topic, carrier: true, compacted: true}
          bulk: {kind: table, carrier: true}
          pairs: {kind: table, carrier: true}
          sums: {kind: table, purposes: [advertising]}
          query: {kind: service, carrier: true}
          analyst: {kind: sink, purposes: [analytics]}
          model: {kind: service, purposes: [matchmaking]}
          trainer: {kind: service, purposes: [analytics]}
          "shelf*": {kind: table, carrier: true}
          notes: {kind: table, carrier: true}
          log: {kind: sink, purposes: [analytics]}
          "log:relay": {kind: sink, purposes: [analytics]}
          "file:/*": {kind: sink, purposes: [analytics]}
        sources:
          start: []
          faiths: [basic, faith]
          bulk.creed: [faith]
        categories:
          basic: {owner: privacy, allow: ["*"]}
          faith: {owner: privacy, allow: [matchmaking]}
          left: {owner: privacy, allow: ["*"]}
          right: {owner: privacy, allow: ["*"]}
          precise: {owner: privacy, allow: [matchmaking]}
          coarse: {owner: privacy, allow: ["*"]}
        """
        + topics
        + (allows(0, DECLASSIFIER) ? declassifiers : "");
  }
}
