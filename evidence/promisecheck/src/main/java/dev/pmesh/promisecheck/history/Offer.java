package dev.pmesh.promisecheck.history;

/** The part of a run with {@code --consent}: members' visits become offers, if they allow that. */
public final class Offer {
  /** Set in the services of such a run. */
  public static final String PROPERTY = "check.consent";

  public static final String PURPOSE = "marketing";
  public static final String TOPIC = "visits";
  public static final String TABLE = "visitors";
  public static final String SINK = "offers";
  public static final String FILE = "offers.txt";
  public static final int MEMBERS = 2048;

  private Offer() {}

  /** A payload says itself whose it is. */
  public static long member(long payloadId) {
    return Math.floorMod(payloadId, MEMBERS);
  }

  /** A policy of {@link Rules}, with this part added. */
  public static String addTo(String yaml) {
    return addPlacesTo(yaml)
        + "consent: {marketing: opt_out}\nsubjects: {visits: key, visitors: id}\n";
  }

  /** With its destinations alone, which an earlier build can read too. */
  public static String addPlacesTo(String yaml) {
    String destinations =
        """
        destinations:
          visits: {kind: topic, carrier: true}
          visitors: {kind: table, carrier: true}
          offers: {kind: sink, purposes: [marketing]}
        """;
    return yaml.replaceFirst("purposes: \\[", "$0marketing, ")
        .replace("destinations:\n", destinations);
  }
}
