package dev.pmesh.jdbc.internal.store;

/** What the control plane's {@link Mark} makes of a server that calls itself a primary. */
public enum Standing {
  /** Guards use it, or will take it over when they come. */
  SOUND(""),
  REPLACED(
      "has another primary. If that one has all the data, rebuild this server as its standby. If"
          + " it is lost for good, see \"Vouching\" in docs/postgres.md"),
  FORGOTTEN("is newer than the restored control plane: see 'pmesh sql vouch'"),
  IN_DOUBT(
      "crashed with no proof that it lost nothing, so reads of rows are refused: see 'pmesh sql"
          + " vouch'");

  private final String words;

  Standing(String words) {
    this.words = words;
  }

  /** Completes a sentence about the database. */
  public String words() {
    return words;
  }
}
